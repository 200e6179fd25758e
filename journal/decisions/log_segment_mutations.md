# The log segment's deliberate bugs

**Problem.** The design's model detects 37 planted bugs, and the simulator had 15 of them. Nothing ran those, because they needed a second build. Six had
no scenario and were not detected within 30 random seeds, and the expected messages of two older bugs no longer matched.

## Running them in CTest

| Option | Cost |
|---|---|
| A preset with its own build directory | The whole simulator again |
| A run-time switch in the one build | The bugs would be in the released binary |
| Compile only the files with injection points again, and link them before the libraries (chosen) | About 30 files at `-O1` |

Pinning a seed for each bug would be cheapest, but any change of the source changes every seed's run. So a bug that random seeds detect in about one run of ten is searched
for, and the others have a scenario. Thirty seeds for each bug took ten minutes on six cores, and missed 15 of the log segment's. Each of those now fails
a scenario of under a second.

## The model's bugs

34 have an injection point. `replica_ahead_of_commit_lsn` is `replica_above_vdl`, and `claim_changes_log_flag` is `recovery_ignores_log_flag`. Three do not apply:

| Bug | Why |
|---|---|
| `distribute_before_publication` | Recovery has no code that sends a chunk |
| `vdl_skips_unread_tail` | A successor reads the whole kept log before it opens |
| `distributor_ignores_mark_quorum` | It concerns distribution by log copies. The writer's is `distribute_before_mark_quorum` |

## The rules that the model omits

| Rule | Test | Deliberate bug |
|---|---|---|
| A cache is contiguous only at the log's chain end | `ReplicaBelowTheEndOfTheKeptLogDropsItsCache` | `contiguous_below_log_end` |
| Positions never fall, and rise before the index drops a record | `SegmentPositionsTest.OnlyAVoidPositionFalls`; random seeds | `read_position_not_raised` |
| An inherited batch completes no leadership round | `InheritedBatchConfirmsNoLeadership` | `inherited_batch_completes_round` |
| The commit path is part of the cut | `CommitThatOnlyTheLogHasSurvivesASiteAndALogNode` | `recovery_ignores_log_flag` |
| The claim keeps the commit LSN | `LeaseRevealsACommitThatRestoredLogDisksLack`, `LogMustReachEveryPublishedCut` | `claim_forgets_commit_lsn`, `ignore_commit_lsn` |
| Stuck backpressure blocks the writer | `WriterIsBlockedOnceBackpressureMakesNoProgress` | `ignore_stuck_distribution` |
| Stalls stop no commit while a site catches up, and start no repair | `StalledNodePausesNoCommitWhileASiteCatchesUp`, `StallsInAnOutageStartNoRepairBeforeTheTimeout` | `tight_limits_on_vdl` |
| A readable chunk is in two sites | `ReadableChunkSurvivesTheWritersSite` | `readable_in_one_site` |
