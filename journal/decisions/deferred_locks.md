# Deferred locks across round trips

**Problem.** With a round trip for each statement, a hot row stays locked for all of the transaction's later round trips. The Zipf ledger
reached a third of the uniform rate, more connections only raised its p99, and the proxy halved it. [Pipelines](row_locks.md) already ran their
writes without locks, but had to take them before any reply.

| Option | Verdict |
|---|---|
| Escrow locks for increments | Not built. They deadlock applications that order their locks, and need intervals for every `CHECK` |
| Send the tag without the lock, and repeat the statement if its row has changed | Chosen. It adds no lock mode, lock order or redo. An `UPDATE` is then no mutex and errors come late, so it is off by default |

## Who owns the statements

A pipeline repeated a statement by decoding its Bind message again, which is gone after a round trip. So the session now copies the parameters
(`sql/session/deferred_statements.h`), for pipelines too. The server keeps only the rewinding of its input and output, which makes a pipeline's
errors and zero counts exact. A pipeline that ends inside a block, as a JDBC batch does, keeps its locks deferred if the setting is on.

When the fast path fails (a key has been inserted, a repetition fails, or a wait is long), all statements are undone and run again in order with ordinary locks.
Every error that the client sees comes from that run. `SAVEPOINT` takes the locks, so deferred statements always follow the last savepoint, and any
rollback can simply discard them.

## Foreign keys

An entry that refers to its account would have ended the deferral. Postponing its check to the locks would be wrong: a later deferred `INSERT` could
supply the missing key. So the check runs at once, and takes the key's shared lock before the earlier statements' row locks. The wait for those is
no part of a deadlock, and ends with the undo. But a wait for a second key, while the first is held, can close a cycle that statement order would not.
So such waits are [speculative too](foreign_keys.md#in-a-pipelined-ledger).

## Results

An idle 32-core virtual machine with one disk, 12 nodes, `scripts/bench deferred --duration 3`, verified, at dcb9447. Three runs, in thousands of row
changes/s. PostgreSQL's best, on 32 connections, was 27, 30 and 29.

| Through the proxy | Uniform | Zipf | Uniform p99, ms | Zipf p99, ms | Times PostgreSQL |
|---|---|---|---|---|---|
| 512 connections | 128; 116; 123 | 128; 125; 124 | 81; 94; 88 | 83; 84; 90 | 4.7; 4.2; 4.3 |
| 2,048 connections | 118; 123; 112 | 129; 129; 114 | 336; 331; 367 | 350; 325; 365 | 4.7; 4.3; 3.9 |

The targets of 80% of the uniform rate and twice its p99 are met. Five times PostgreSQL is **missed**: hot rows no longer limit the rate, and the
uniform rate is itself below that. Nothing was measured on separate machines.

The limit was the proxy. A later sample of the threads showed its four at 99% of a core each, the generator's nine at 52% and the session threads at 26%.
A local proxy now has three threads for every 16 cores, instead of two. [docs/performance.md](../../docs/performance.md#a-round-trip-for-each-statement) has the rates.

Keeping a pipeline's parameters is at most 1.5% of the server's instructions on the pipelined ledger (callgrind). Its rate was not measured again.

## The proxy without the setting

The target was a cost of at most 20% against direct connections. A session whose lock another waits for now sends a `kUrgent` frame, which exempts it
from the link's pacing and keeps the loops at both ends polling. `scripts/bench locking --duration 2 --scale 0.3`, thousands of row changes/s:

| | Direct, 32 connections | Proxy | Direct, 128 connections | Proxy |
|---|---|---|---|---|
| Before (one run, on another machine of that kind) | 53 | 24 | 46 | 23 |
| After (two runs) | 61; 65 | 26; 26 | 61; 64 | 26; 25 |

The target is **missed**: the proxy costs 57 to 61%. The guess that pacing and wake-ups were the cause was mostly wrong, and the machines differ too
much to credit the change with the rest.

That conclusion was half wrong: a local proxy had `max_spin_duration = 0us`, so its loops had ignored the request to poll. One run each, by the same method:

| | Direct, 32 connections | Proxy | Direct, 128 connections | Proxy |
|---|---|---|---|---|
| The proxy does not poll | 59 | 23 | 60 | 25 |
| It polls, as it now does if the machine has a core for each node and server | 63 | 34 | 61 | 34 |
| Also no pacing at all, and polling threads call `sched_yield` | 56 | 33 | 55 | 30 |

So the proxy still costs 45%, and pacing is no part of that. The rate is the inverse of a hold, which is a number of round trips, and a proxy doubles the TLS writes and
reads of each. One write takes 11 µs here, and a direct round trip about 40 (calculated), of which a cost of 20% would allow the proxy only 10 for two writes and two reads.
Only a cheaper hop, such as a Unix socket to the proxy, or the setting can close that gap. [The socket](client_side.md#a-hot-row-through-the-proxy) later narrowed it.

## Checks

- `deferred_statements_test.cc` has each outcome of a race, and compares random pipelines with and without deferral.
- `test_sql_deferred_locks.py` replays six concurrent clients' commits on PostgreSQL, in the order of a counter that each updates last.
- Three clients of the promise check use the setting under every fault.
