# Caches that survive a failover, a pause and a large commit

## The problem

Under load every server is a few milliseconds behind the cut, and a new writer's backlog started empty. So one failover
emptied every cache. So did any transaction larger than the backlog, since the writer evicted its first batches before the
last was durable, and so did 3 s of silence. `test_servers_keep_their_caches` shows the first two with real processes: a scan
of a table that had not changed loaded all of its 804 pages again.

## Where the successor gets what it has missed

| Option | Verdict |
|---|---|
| Start the tail analysis at the successor's position, not at VDL | The cut would then depend on chunks that nodes may have discarded. A cache must never block a recovery |
| Ask the other replicas | One may be ahead of the successor, but none has the tail above VDL |
| Keep the chunks that recovery reads anyway, and fetch those up to VDL afterwards, for at most 1.5 s | Chosen. It adds one round trip, and a failure costs only the caches |

The fetch precedes the publication of the cut, because until then every node is in the claim's epoch, which `ReadTail`
requires. The redo is applied after it, because another recovery could still void the tail. It goes through the replica's
own code, whose check that the records lead exactly from one LSN to the next is all that guards the cache.

## Crossing a cut

A replica could look the cut up in etcd, but that may have been pruned. So the stream carries it, and a replica crosses only
from exactly that LSN. The same check refuses a position that a cut has voided, beyond the fault model.

## Large transactions

| Rule | Verdict |
|---|---|
| Keep what an attached replica has not received | Unbounded for a slow replica. A successor has no attached replica when it needs the transaction most |
| Do not count the largest transaction | The next large one evicts it, perhaps before it has been sent |
| Allow twice the largest, for up to 60 s | Chosen. A replica may lag by two such transactions |

## Checks

The simulator compared only the writer's loads with its shadow log, so a stale page that a successor or a replica had kept
would have shown only if a client read it in time. It now compares every cached frame at each attachment, cut and promotion.
The mutation `skip_missed_redo` fails 14 of the first 40 seeds.

A frame that failed the replica's check had already added parts to the backlog. That was harmless while every failure emptied
the backlog, and would now have been forwarded. The parts are added after the check.
