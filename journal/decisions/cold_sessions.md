# Cold sessions

**Choice:** the heap is on huge pages, the sessions of a loop share their plans and scratch buffers, and what must stay a session's own is prefetched when it wakes.

## Problem

[On separate machines](log_segment_on_separate_machines.md), with 4,096 connections, the session loops took 6 to 8.5 µs for each row change, in a flat profile.
Each session held 127 kB in hundreds of allocations, which had left the caches and the TLB by its next transaction.

**Method.** One session thread on a core of its own served `hexad bench` on the Zipf ledger through a proxy, with a million accounts. The figure is that thread's CPU time
for each row change. The machine was busy, and one binary varied from 3.6 to 7.1 µs with the neighbours' load, so only adjacent runs compare. The limit is the same
work with warm memory, which 12 pooled connections approximate.

| | 4,096 connections | 12 pooled |
|---|---|---|
| Before (6249e1ec) | 7.1; 7.3; 9.0 | 4.2; 3.4 |
| After, with the engine's [batch descents](batch_descents.md) and buffers (50a8ee23), one run | 3.1 | 2.6 |

Those ran at a load average of 80 to 120. Later, at 35 to 50, four builds took turns three times with 4,096 connections. The first two changes then showed no gain beyond the noise:

| 6249e1ec | With huge pages | And shared plans | All changes, with the engine's |
|---|---|---|---|
| 4.1; 5.0; 4.2 | 4.8; 4.5; 4.5 | 4.4; 3.5; 4.7 | 2.6; 2.4; 2.7 |

On separate machines the six session loops took 5.3 µs at 794,000 row changes/s with huge pages and shared plans, and 4.3 and 4.2 µs at 846,000 and 888,000/s with all changes. Each is one run, on other
hosts than the 6 to 8.5, and includes the engine's gains.

## Each change

At the higher load.

| Change | µs for each row change, without and with it |
|---|---|
| Huge pages for the heap | 7.3 and 9.0 to 5.4 and 5.4, alternated, with mimalloc's option; 5.7 and 5.2 with the arena. |
| Shared plans | 7.1 and 6.9 to 4.9 and 4.5, alternated |
| Prefetching a session's objects, and the sessions of a link's batch; shared parameter buffers; a count of statement references that is not atomic | Not timed apart. In the profile, what 4,096 connections cost more than 12 fell from 1.1 to 0.5, together with the engine's buffers |
| Looking ahead in a pipeline without `std::optional<Message>` | Not timed. The three functions had 4.9% of the profile, mostly in store-forwarding stalls |
| A link's reader yields after 8 KiB too, not only after 32 frames | Not shown. It is meant to shorten a saturated loop's turn from about 3 ms, which a commit's reply waited for twice (calculated) |
| Shared plans for joins; gradual release of stacks | Not timed. On separate machines, unmapping the stacks and heap of 4,096 closed connections had taken 11% of the writer |

### Huge pages

`MIMALLOC_LARGE_OS_PAGES` marks its memory as pinned, and never returns it. So the process gives mimalloc an arena of its own, and advises that. Advising it from the start,
except for the first 2 MiB of each segment, failed a test of memory use: 130 MiB against a limit of 120 with a small cache. It is now advised at the 128th connection.
[An earlier trial](session_proxy.md) had found only 1 to 7%. The gain seems to depend on how much the neighbours use the caches, which hold the page tables too.

### Shared plans

A plan keeps its results in its expressions, so it cannot be immutable without a second structure for each node. Instead a statement joins a *group*, whose key is every input of planning, and an execution
leases the plan that was returned last. If all are in use, it plans once more. Validity stays with each session: its own stamp is checked against its own catalog, as before.

| Option | Why not |
|---|---|
| Immutable plans with separate execution state | It changes every expression, scanner and writer. Not built |
| One pool for the server | A lock and contended reference counts at each unnamed `Parse`. Not built |
| An arena for each session, prefetched as a whole | About 300 lines for each turn, and useless with hundreds of statements. Not built |
| Literals as parameters, so that simple queries share too | A literal's value decides its type. Not built |

Three wrong assumptions were found within the hour:

- **Skipping a hint while all plans are leased is harmless.** On the large ledger, the other sessions then read their keys one by one, and the first transactions took 5 to 10 s. A loop that expects misses now keeps a spare plan.
- **A hint never suspends.** [One could](../bugs/hint_suspends_in_shared_plan.md).
- **The session's user decides `"$user"`.** After `SET ROLE` it is the role, so a type's name could have resolved in another role's schema. The key has the role.

## Build options: not measured

On the engine alone, `-flto` executed 5% fewer instructions, and 13% fewer with `-O3` and higher inlining limits. A comparison of whole servers with those flags and with profile-guided optimization
ran out of time while it was building, so no flag was changed [until later](profile_guided_build.md). Tests would need `-ffat-lto-objects` and `-fno-lto`, and clang-tidy rejects `--param`.
The same attempt ran five variants side by side, and printed only two: 3.0, 3.0 and 4.0 µs without the 8 KiB rule, and 3.4, 3.3 and 3.7 without huge pages. That decides nothing.

## What stands in the way

- **The client's side.** At 750,000/s offered, the writer's session loops used 2.9 cores, but one client machine had 21 to 33% of its time stolen, and Hexad reached 679,000 and 632,000/s where the floor held the rate.
  The proxy and the generator took 3.3 to 3.7 cores there, against the floor's 2.7 to 2.9 without TLS. A session never leaves its proxy thread, so a slow thread's queue grows.
- **The descents' cache misses** are now the largest item: 10.6% of the writer's machine, where the session loops have 50%. No function of SQL or the protocol has 1%.
- **A round trip for each statement** still takes about 16 µs for each row change on the busy machine: 20% in the kernel, 16% in descents that nothing overlaps, and 10% in prefetching. Overlapping the descents of
  different sessions [was slower](batch_descents.md#what-failed) for pipelines.
- A fiber's stack is on small pages, so each turn misses the TLB. Idle sessions without a stack were not tried.
