# One round of reads for each data dependency

With data far beyond the cache, a round of reads takes 3 to 10 ms. Only a pipeline's first primary and unique keys were
loaded together, one transaction at a time. Everything else missed in turn: 12 pooled connections reached 20,000 row changes/s
on the large ledger, against 128,000 for 768 connections.

## The design: simulate the statements, and repeat

A statement is run against the cached pages by code that never waits and only notes what is missing. All noted pages are
loaded, and the simulation runs again, until nothing new turns up. It keeps no state between passes, so the same code
serves one statement, a transaction, and the transactions behind it in the input buffer, which are decoded again.

| Option | Verdict |
|---|---|
| A callback on each announced key, which announces the keys that depend on it | Not built. It needs copies of the parameters and the plans, and would evaluate a plan's expressions in the middle of its execution |
| Hooks in each row change | Not built. They cannot overlap rows or statements |
| Passes without state | Chosen. A key is searched two to four times, which in a profile of `payments` was 6% of the writer's time |
| Simulating always | No. It happens only if the loop has read from the volume in its last 32 transactions |
| The lookahead takes reservations of the load throttle | Not built. A session can wait for a lock or its client for any time, and would block the lock's holder. It takes only spare frames, and its share expires |
| Pipelined reads on a replica keep their cells in the session | Not built. A later statement has a later snapshot, and cannot tell whether its cell is still current. A partial frame that redo frees can |

## Rounds

Counted on the simulated clock by `read_rounds_test`, on the writer under READ COMMITTED, with the commit. The table has a
primary key, two unique indexes and another index.

| Statement | Before | After |
|---|---|---|
| `SELECT` of 30 primary keys; of 30 unique keys | 30; 60 | 1; 2 |
| `SELECT` of four index ranges with their rows | 12 | 2 |
| `INSERT` of one row; of three | 4; 9 | 1; 1 |
| `ON CONFLICT DO UPDATE` of a unique column, two rows | 8 | 3 |
| `DELETE` of one row; of eight through an index | 4; 19 | 2; 3 |
| `UPDATE` of three indexed columns | 6 | 2 |
| A pipeline of two deletes, an update and a read | 10 | 2 |
| 30 pipelined transactions | 15 | 1 |
| 4,000 pipelined point reads, with 1,900 frames | 2,010 | under 40 |
| Ten keys at an old snapshot, the first time; later | 20; 20 | 2; 1 |
| A scan of 4,000 leaves at an old snapshot | 4,014 | under 80 |

## On one machine

Six storage nodes and a replica, on a machine with a load average of 75 to 250 on 32 cores, so only the ratios mean
anything. No delay could be added, since the kernel lacks `netem`. CPU is the reading server's, in µs for each row.

| Large ledger, 14 times a 32 MiB cache; three alternating runs | Before | After |
|---|---|---|
| 4 connections, 64 deep: row changes/s; CPU | 4,900, 6,100, 7,900; 108 to 134 | 8,700, 16,600, 38,800; 36 to 56 |
| 96 connections | 10,800, 17,700, 16,400; 60 to 93 | 12,600, 16,300, 20,800; 57 to 71 |

Reads for each row change stayed at 1.5 to 1.6, so the lookahead's frames were not evicted.

| About ten times a 16 MiB cache; one run each | Before: rows/s; CPU | After |
|---|---|---|
| `payments`, 32 connections; 2 connections, 16 deep | 8,600; 260, and 2,400; 651 | 9,500; 193, and 6,700; 175 |
| `orders` | 4,900; 271, and 1,300; 578 | 7,000; 151, and 8,300; 140 |
| `cards` | 2,900; 482, and 600; 1,191 | 4,500; 310, and 4,700; 245 |
| Point reads on a replica, 4 connections, 128 deep | 6,400; 151, with 7,500 bytes each | 49,900; 29, with 285 bytes |
| The same on 64 connections, whose path did not change | 16,900; 88 | 11,300; 112 |
| Scan on a replica | 1,000,000 | 2,460,000 |
| The same at an old snapshot | 131,000, with two reads for each leaf | 3,130,000, with one |

The target of three times PostgreSQL is **missed** there. `scripts/bench tables --scale 0.5 --duration 3`, one run at a load
average of about 200, gave 0.9 times for `payments` (7,500 against 8,500 row changes/s), 0.4 for `orders` (10,000 against 23,000)
and 1.0 for `cards` (5,900 against 5,600). Both had a 16 MiB cache, but PostgreSQL's misses are reads of the kernel's page
cache, and each of Hexad's wakes several threads of an overloaded machine.

## The cost for cached data

Instructions for each statement, counted by callgrind in `memory_server`, against 37aceda. Repeated counts of the ledger differ by 2%.

| Workload | Before | First version | With a `SELECT`'s scanner kept for its next execution |
|---|---|---|---|
| Ledger, pipelined | 14,190 | 14,080 | 14,330 |
| Ledger, interactive | 14,360 | 14,430 | 14,430 |
| `payments` | 20,000 | 20,320 | 19,340 |
| `cards` | 33,700 | 33,900 | 33,270 |
| Point reads, pipelined | 11,090 | 11,400 | 10,360 |

## What went wrong

- A lone statement was announced together with the next transaction. That one's `now()` then counted as exact, so the cell
  of a wrong key was read, and then the leaf. While pages are missing, a batch now ends at the first Sync.
- Reading more input between transactions can meet the end of the stream, which closes it before the buffered messages
  have been answered. It now checks for that first.

## What remains

- **Whole leaves, not rounds, limit the three workloads.** They read 5,600 to 6,300 bytes for each row change, because a range, or
  two keys in one leaf, takes the leaf. An index on (owner, time) has both. A link of 220 MB/s then allows about 37,000 row changes/s.
  A partial frame for a run of adjacent keys would fix that.
- A later transaction's dependent reads start only when the current one next waits, so up to a round late for each step.
- Reads at an old snapshot are not batched, and are always whole pages.
- The overflow pages of several rows are read row by row.
