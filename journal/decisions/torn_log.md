# A torn log, diverged copies and foreign engines

## The problem

Recovery started from the highest VDL that any node had heard, and took every record below it for granted. With two old
disks and a stale site, one segment's read quorum lacked records that another segment's nodes knew to be durable. The
volume opened at once, and 508 of 2,000 rows lacked an acknowledged update. The restart rules now exclude that case, but
any rule has a fault model. Beyond it, stopping is acceptable and half a transaction is not.

## Options for the check

| Option | Verdict |
|---|---|
| Send every segment's last LSN with VDL | 32 KB in each frame at 4,000 segments |
| Send a checksum of those with VDL | Small, but work on the commit path, and the start of an epoch needs its own |
| Count records per epoch | Misses a segment that lost records of an earlier epoch and has been idle since |
| Count records at each SCL | One segment's tail makes up for another's loss |
| **Count over all epochs, at the starting LSN** | Chosen. LSNs are consecutive, so the expected sum needs no message |

The restart model's `torn_log` search has a counterexample for the third and the fourth. A node already decodes each chunk,
so counting is one addition per chunk, and 8 bytes in its chain. Counts travel only in fence replies and comparisons.
Recovery gets the count at the starting LSN by subtracting the tail that it reads anyway. A base carries its count
through the manifest, a page transfer and a log-only copy's jump. The last cut carries the total, and pruning keeps it.

Two things that the first design lacked:

- The first read quorum may be all old while a slower copy is current. Recovery now takes the remaining replies before it
  gives up, and never lowers its starting LSN in a later attempt.
- With six nodes, five old disks agree with each other, and only the successor knows better, as a replica. It would have
  opened below its own cache. Its position now counts as a VDL that was heard. Any other replica that is ahead of the cut
  was told that its cache was current, since no segment had a newer chunk. It now drops it.

## Volumes without counts

Version 1 stored no count with a base, and copies have different bases, so they cannot agree on one later. Counting from 0
at the upgrade makes them agree, but leaves an idle segment's older records unprotected for good. Instead, a segment's
count in those epochs is *defined* as the LSN of its last chunk. Every copy knows that, and it rises with each chunk. The
first recovery records the sum. That one recovery is unchecked.

## Results

With the check removed (`skip_record_count.patch`), the four scripted scenarios end in a lost commit (two), a wrong row and
a page freed twice. With it, all wait for the sixth disk and then open whole. Of 1,000 seeds of `--fault-model beyond`,
none failed, 105 met the check, and 3 found a diverged copy. Before, 6% failed.

## Diverged copies

The count check leaves one way to diverge: the log opens as a shorter prefix, and a node that had materialized more
returns. Its base or a page is then void. The base alone does not show that, because a transfer or a repair stores newer
pages, so each installed file is checked too.

After a torn open by version 1 or by the unchecked recovery, a chain can also hold chunks that no cut voids. The next chunk of
the open log then spans the chain's tail, and was dropped as a duplicate. It now fails the copy, and the manifest records
that, since the chunk may never come again. Not detected: such a copy whose segment has no later chunk, or that returns only after
its peers have collected that chunk. `hexad verify` compares those.

## The engine's name

The claim writes the name in its compare-and-swap, so of two engines on a new volume one wins. Every view is checked
before the election or the follower sees it.

For version 1, etcd has no evidence: the example even uses the same server name. Naming the volume after whoever comes first would
let the wrong engine lock out the right one for good. So the server reads the first pages from the nodes before it claims,
which needs no recovery. The SQL engine wrote its marker before anything else. A volume with other pages admits programs
that set no name, as all of version 1 do, and an engine that recognizes them. The cost is that the volume layer knows that one
marker, and that two unnamed programs are not told apart.
