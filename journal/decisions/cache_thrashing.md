# A small cache that thrashes under the large ledger

## Problem

With the writer's CPU or its reads saturated, a transaction of the large ledger took from 17 to 45 reads instead of 16, and its p99 was seconds. The state is bistable: 6249e1ec gave
18.0 reads in one run and 44.5 in the next. Counting every probe and eviction in a temporary build showed the loop:

1. A transaction needs a second round, because an inner node, an allocation bitmap or a page that it had just read was evicted.
2. Meanwhile its 16 cells have whole frames, which the throttle no longer counts. The clock turns faster, and evicts them.
3. It reads them again one by one, and each wait repeats the second step for others.

## Changes

Single runs of a few seconds on a machine with a load average of 45 to 130, so only the counts mean anything. Each row adds to the one above. They are for each transaction.

| 90 nodes, 16 MiB for 5,000,000 accounts, 512 connections | Reads | Waits for reads |
|---|---|---|
| After [the changes for slow copies](slow_copies.md), with bitmaps loaded ahead of their extents | 21.8 to 24.6 | 4.1 to 5.5 |
| A cell that awaits its change is compacted instead of evicted | 17.8 | 2.8 |
| A whole page that awaits its change survives three passes of the clock, not one | 16.3 | 1.4 |

| Six nodes, 8 MiB, one session thread that is the limit | Reads | Waits for reads |
|---|---|---|
| The same build, with a spare plan | 25.9 to 30.4 | 7.3 to 9.7 |
| Inner nodes age 16 times more slowly, and a loop may keep twice as many such cells | 16.1 | 1.07 |
| That, with the throttle's earlier estimate | 16.2 | 1.03 |
| And without compacting those cells | 16.5 | 1.31 |

- **Inner nodes were the main cause.** One allocation can sweep the clock four times, which aged even a node that is read every 8 ms to zero: 0.3 to 1.0 evictions for each transaction.
- **A bitmap** was read when a commit first needed it, in a round of its own, and a new segment's 21 bitmaps in two more. The allocator now loads those of its next 32 extents, and two for a new segment.
  Loading 30,000,000 rows on 150 nodes took 30 to 32 s against 36 to 42 s, together with other changes.
- **Shared plans** starved the prefetch. A statement keeps its plan while it waits for a read, so the loop's other sessions found none to announce their keys with. A group now keeps a spare one.

## What failed

- **Three passes of the clock for the cells too.** The hand only turned faster, and three times as many inner nodes were evicted.
- **Compacting such cells whatever their usage.** No gain, and a large commit would compact its own cells while it expands the others.
- **Judging the first changes where the nodes were the limit.** They removed most rereads there. On an idle 32-core machine with 150 nodes and 32 MiB, where the writer is the limit, the same build
  gave 206,000 to 219,000 row changes/s against 208,000 to 271,000 for 6249e1ec, with 1.5 waits and 9,200 bytes against 5,300. Two of its three runs were profiled. That led to the second table,
  and **the comparison has not been repeated there**.

## Result

The six nodes of the second table, on four cores of a busy machine; three alternating runs of 4 s, not verified. Both columns include a day's other changes to the writer.

| | 6249e1ec | Now, but for the last change to hedges |
|---|---|---|
| Row changes/s | 14,700 to 16,500 | 33,800 to 38,200 |
| Reads for each transaction | 19 to 44 | 16.1 to 16.3 |

With 600 nodes on separate machines, 50,000,000 accounts and 64 MiB, one run each of f5df6d28 gave 221,000 row changes/s with a p99 of 175 ms on 2,048 connections, and 188,000 with 428 ms on 4,096. The floor did 478,000.
On 2,048 a transaction waited 65 ms in 1.03 rounds, of which a batch's departure was 5 and a typical message 20. On 4,096 it first waited 110 ms for admission, during which a quarter of the transactions lost a cached leaf or otherwise needed
a second round. Such leaves now join the first round; that and overlapping the cells' processor cache misses were not measured there.

## What stands in the way

On separate machines the writer was 84% busy: the sessions took 3 of its cores, the read loops 1, and the tunnel 1.8.
On the idle machine a transaction took 310 to 400 µs of the writer, of which the session loops had 210 to 250 and the read loops 50 to 75. So eight cores allow about 250,000 row changes/s before a tunnel takes its share,
and 500,000 needs half the cost. No function had over 6%. The largest group is the cell's path: it is built as a page on arrival, compacted, expanded, and often compacted again, which is
mostly processor cache misses. Not tried: passing the reply's summary straight to the compact frame, and one request for each relay, which would take the per-node calls off the writer.
