# The engine's cost for each row change

**Problem.** [On separate machines](log_segment_on_separate_machines.md) the engine was the largest part of the writer's session loops, which had to halve.
With 2,048 connections it took 36% of a local session loop: descents 18, the commit 13, and the statements' calls 5.

**Method.** All times are from a 32-core virtual machine that other work kept at 40 to 110 runnable tasks, so they are indications. One binary varied by a third.
Instruction counts are from callgrind, with a million accounts. "The engine alone" is `ledger_benchmark --prefetch --defer --sessions 4096`, whose generator adds about 900 instructions.
To compare variants of one function, a build drew one of eight at random for each call, and `perf` gave each one's share under the same conditions. That resolved about 5%.

## What a row change did

One descent, whose result the lock and the commit reuse. There is no version cleanup, and the entries' key starts with the account, so no insertion is at the right edge.
The descent was a state machine of about 11 steps. Nine took a latch, which is a locked instruction, and prefetched seven cells or more: 3,300 instructions and about
80 prefetches for each key. The rest was 5,000 instructions in over 80 functions, on about ten buffers for each session, all cold among 4,096 sessions.

## Changes

| Change | Instructions for each row change | The engine alone, µs | Commit |
|---|---|---|---|
| Before | 9,260 | 2.08; 2.24 | |
| Lockstep descents without latches | | 1.81; 2.08 | 1794098d |
| Buffers lent by the loop, newest first | 7,900, with the previous one | 1.68; 1.57 | 176879ea |
| Redo encoded without `std::string` calls; cells compared by words; cheaper hashes, root lookups and sorting | 6,740 | 1.39; 1.50 | f85fb31b |
| An insertion confirms its key's absence by the latch version. Structs are built in place, the session's object and its locks are prefetched | Not measured alone | 1.47; 1.51 to 1.12; 1.19, in uniform runs side by side | |
| Prefetches in short loops of their own, and the pivot after next | Not measured alone | A server's descents took 10 to 20% less | |

The first four rows are two rounds with Zipf keys, three threads and 13 million accounts. All changes together, side by side on two threads each, with 5 million accounts:

| µs for each row change | Before | After |
|---|---|---|
| Zipf | 2.68; 2.80 | 2.27; 2.06 |
| Uniform | 1.98; 2.29 | 1.20; 1.48 |
| Uniform, with no announced keys and no deferral | 2.35; 2.19 | 1.74; 1.92 |
| Zipf, beside transactions of 10,000 rows | 2.34; 2.00 | 1.77; 1.68 |

So the goal of a half was **missed**: the gain is 15 to 39%.

- **Descents.** All keys of a batch advance by one pivot at a time, with no branch on the comparison. Keys compare as 16-byte numbers, and only a tie reads further.
  Where a child's bounds are close, as with serial numbers, the first pivot is interpolated, and the search gallops from it: 3.6 such pivots and 9.5 plain ones for each key of the ledger.
- **No latches.** [The commit path](commit_path.md) had rejected optimistic reads because ThreadSanitizer cannot check them. It now ignores this one function's reads. Addresses are masked into the
  page, and the pool has a spare page at its end. `BatchDescenderStressTest` fails if the check of the parent's version is removed.
- **Stalls on copies.** GCC 12 builds a struct on the stack field by field and copies it with 16-byte loads. The processor cannot forward those, so the load waits for all earlier stores,
  including those that miss the cache. `std::optional<PageId>` and `push_back({...})` did that.
- **Other workloads.** A commit finds the leaves of its secondary index entries in batches of 32. A statement that locks a scan's rows takes each leaf from the previous row:
  an `UPDATE` of 500,000 rows took 646 and 621 ms of CPU, against 761 and 694. Neither `COPY` nor index maintenance was slower than before; their gain was within the noise.

## What failed

| Tried | Result |
|---|---|
| Seven pivots prefetched at once, all of an inner node's slots, or the second half of a leaf | Within 5% in a server. Without the leaf's slots, descents were 8% slower |
| A dense array from page id to frame, in front of the page table | No gain: it misses the cache too |
| A lone key through the batch's code | 7 to 19% slower for the whole row change. One descent is bound by latency, so it keeps the eight-way search |
| A session yields after it has announced its keys, and one call descends for all sessions that did so. Toggled every 0.2 s in one server, with 4 million accounts | The descents' share fell from 25% to 17%, but the session thread took 3.38 µs for each row change against 3.18: every session's state then has to be loaded twice. Yielding within the first statement: 3.16 against 3.08 |
| One more field in the write set's row | The limit on a transaction's size counts rows by their size, so 200,000 indexed rows no longer fitted in 64 MiB. The row is packed into 72 bytes again |

The guess was that better prefetching would hide the misses. It hardly did: the descents' share of the time stayed near their share of the instructions.

## What stands in the way

Descents still take half of the engine, 13 to 15% of a session loop: 1,850 instructions, of which 45% enter and leave nodes. They touch about 30 cache lines in eight 4 KiB pages, and
the samples fall on prefetches, which wait for the virtual machine's nested address translation. The other 4,000 instructions have no function above 170.
Link-time optimization at `-O3`, with higher inlining limits, removed 13% of all of them.

On separate machines (c4d0b973, one profile at capacity) the descents took 10.6% of the writer's eight cores, and no other function of the engine 0.5%. Zeroing the frames of a cache that was
still growing took 1.9%, in the background.

Not built: samples of each node's keys beside the page, which on paper save at most a third of a descent and must follow every split.
Row locks are no limit on separate machines: at most 1% of the commits waited for one.
