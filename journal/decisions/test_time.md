# The time that scripts/test takes

`scripts/test` took 26 minutes on 32 cores, in eleven sequential stages. The target is 15 minutes with warm caches.

## The schedule

The figures are from a shared machine at load averages of 60 to 280, so they are upper bounds.

| Work | Cost |
|---|---|
| The release build in a fresh clone, with a warm ccache | 28 s of CPU. clang-tidy then analyzed no source |
| The longest CTest test | 145 s. A fresh clone had no costs for CTest to sort by, so they are now kept in the user's cache |
| 266 bug cases | About 10,000 s of workers' time, at 0.84 to 1.07 cores for each worker |
| The integration tests | About 4,700 s of workers' time, extrapolated from 17 of 150 tests with their own cluster and 5 of 23 modules that share one |
| Each shard of the promise check | 168 s |
| Starting and deleting a cluster of 19 processes | 3.6 s, and 7 s of CPU |
| That cluster when idle | 0.9 to 1.0 cores, of which its nine etcd members and their supervisors use 85%. Their logs preallocate about 1 GiB |

| Option | Outcome |
|---|---|
| Builds, lint, CTest and fuzzers as one graph | Chosen. The compilers and linters are nice, so they fill the cores that CTest leaves idle |
| One pytest queue, longest first | Chosen. Eight workers, as before, would use a quarter of the cores, and 16 would need over 10 minutes for the cases alone, so there are 24 |
| A worker waits for idle cores before a test | Chosen for the workers beyond the first eight. The longest tests are also the heaviest, and would otherwise all start together |
| Two shards of the exhaustive promise check | Chosen. Each runs its own faults first, and then draws from all |
| One cluster for the SQL cases | Not built. Only 22 have the default settings, so it would save 80 s of workers' time, or 3 s of the run, and a case could affect the next |
| Conditions instead of sleeps | `long_report` ends at its first violation, and `statement_memory_unbounded` lost 30 s of sleeps that only preceded diagnostics. The other sleeps were left: together they are about 40 s of the run, and many wait out a documented delay |
| Three etcd members for cases that inject no etcd fault | [Built later](test_overload.md) |

From these figures, 24 workers should have needed about 11 minutes for the queue. That estimate was wrong: they saturated the 32 cores,
about half of them with etcd, at a load average of up to 280. A lone commit then took 15 ms, and two cases failed their set-up for
lack of commits. So there are 18 workers, and the target is missed. Fewer etcd members in the cases that do not test etcd are the next step.

Causes of failures on a busy machine:

| Test | Cause | Fix |
|---|---|---|
| Most cases | A cluster had 60 to 200 s to start | 300 s, the default of `hexad local up` |
| Four `standalone` cases | They drew a loopback subnet without reserving it. Found by reading | They use the operator cases' cluster |
| Cases that look for the active controller | [A takeover was not logged](../bugs/takeover_with_lost_reply_is_not_logged.md) | In the controller |
| `quorum/silent_replica_blocks_urgent_repair`, `quorum/snapshot_blocks_urgent_repair` | The set-up failed unless 400 MiB were written in 30 s, lest the snapshot expire and hide the bug | `max_snapshot_age` is 900 s |
| `test_interrupted_verify_resumes[True]` | Unknown. In 1 of 7 runs, the resumed verification counted 2,882 pages instead of 2,881 | None |
| `operator/peer_port_change_after_downtime` | It ran a command for each of 10,000 Raft entries, in 280 s | It writes them on six connections |

## clang-tidy

On two cores, clang-tidy alone would have taken 45 minutes.
One source file took 17 to 19 s of CPU, whatever its length (three files, with `--enable-check-profile`), which
extrapolates to about 90 minutes for 315 files. Parsing took 3 s of that. The rest is the checks matching declarations
in library headers, whose findings are then discarded. No check took more than a fifth of the time.

| Option | CPU time | Outcome |
|---|---|---|
| One translation unit for each source | About 90 min, extrapolated | Too slow |
| Precompiled headers | Not measured | Can save only the 3 s of parsing |
| Skip system headers | | clang-tidy 19, the newest in Debian 12, has no such option |
| CMake's unity build | Not measured | Equal names in two anonymous namespaces do not compile, and main-file checks skip included sources |
| Concatenate up to 16 sources with equal flags | 26 min, 34 batches, on an overloaded machine | Chosen: `scripts/run_clang_tidy.py` |

The cost: `misc-unused-using-decls` misses an unused declaration if a later source in the batch uses the same name.
`clang-tidy-19 -p build/release FILE` still checks one file.

A source that has passed is now skipped until it, a header that it includes, its flags or the checks change. The result is
a file in the user's cache directory, named by a hash of all of these, so checkouts on one machine share it.
