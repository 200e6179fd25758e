# A transaction that resumes after its reads

**Choice:** a transaction takes its buffers only after the wait for its pages, remembers where its cells will arrive, and its descents interpolate in every inner node.

## Problem

At 600 nodes the session threads took 10.6 of the writer's 17 µs for each row change of the large ledger. Descents were 12% of that, and the rest was flat.
A transaction already needed one round of reads (1.01 waits for each commit), and the ledger's keys are announced without being simulated. The cost was memory:
a transaction waits 50 ms or more, and all that it has touched is cold when it resumes.

**Method.** Six nodes and two session threads on a shared machine with a load average of 100 to 260, 9,000,000 accounts, 48 MiB of cache, and 2,048 connections through a proxy.
The cluster often could not hold the offered rate, and the machine has no hardware counters. So most figures are ratios to unchanged functions in the same profile, and are indications.

## Changes

| Change | Its gain | Commit |
|---|---|---|
| The write set and the deferred statements' entries are borrowed at their first use. Borrowed before the wait, they were cold, and thousands of waiting sessions exhausted the spares | With the next three, the session threads took 20% less, in one pair | bbe08584 |
| A descent finishes at its cell in one pass, instead of entering the batch again | Not measured alone | bbe08584 |
| If a sibling's split has changed the parent, the descent restarts with the batch. Before, its statement descended alone, with latches | `SearchNode` and `SearchCells` fell from 4.7% to 0.6% of the old total, in an overloaded run. Shorter waits meet fewer splits | bbe08584 |
| A wait for admission counts as a miss. Before, 32 such waits made the loop expect a warm cache, and its transactions then waited while they held a plan | Not measured alone | bbe08584 |
| The slots of the next pivots are prefetched | 7 to 13% of a descent | 1b258da6 |
| Inner nodes are interpolated also for sparse keys, with a first step of four | 15 to 20% of a descent, and 12 pivots for each key instead of 15 | 1b258da6 |
| A deferred statement's parameters are moved, not copied | About 1% of the instructions (calculated). None was seen beyond the cache, where the next `Bind` takes the misses instead | 73b8a86f |
| A descent remembers its [partial frame](partial_frames.md), and all are prefetched together | Finding the frames fell from 5.6% to 2.3% of the session threads. Prefetching through the page table had reached only 4% | 01196828 |

The two changes to descents were measured by drawing a variant for each batch in one server, and counting its cycles. Together they saved 20 to 25% of a descent on the large ledger,
and 16 to 20% on Zipf keys with a 2 GiB cache that was still filling. Keys that are uneven within an inner node cost up to three more pivots there (calculated).

The first six changes together took the session threads from 16.9 to 14.0 and from 15.9 to 14.1 µs for each row change, in two pairs. As ratios in the profile, those were 7% and 12%.

## What failed

| Tried or considered | Result |
|---|---|
| Prefetching all slots of an unpredicted inner node | 2 to 6% of a descent, against 7 to 13% for only the next two |
| Prefetching the cells around a predicted pivot | No gain |
| Accepting a leaf whose LSN precedes the descent, whatever happened to its parent | Not built, because it is wrong: a leaf that is merged away gets no record |
| Decoding a `Bind` message once | Not built. The values would be cold after the wait, and the first decoding is under 1% |
| A smaller set of lines to prefetch when a session resumes | Not built. It is about 100 lines and the stack, and resuming is 4% in all |

The guess was that repeated decoding and planning would be the largest part. All of `Bind`, the announcement included, is 5 to 8%, and executing the plans 7%.

## What stands in the way

With the partial frames, but before the last change, the session threads took 7.8 µs at 600 nodes. On the shared machine their time was then a fifth in starting and finishing reads, 12% in the commit, 8% in descents,
and no more than 8% in anything else. Half of a descent is instructions, and a fifth the misses of its pivots.
