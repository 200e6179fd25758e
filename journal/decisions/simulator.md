# The simulator

## Problem

The promises P1 to P4 depend on interleavings of recovery, membership change, gossip and crashes that real processes
reach once in thousands of runs, and never twice. The production code had to run from a seed, at about 0.15 s of CPU
each, so that 100,000 seeds fit in ten minutes on 24 cores.

## Choices

| Question | Options | Choice |
|---|---|---|
| Interleaving | Pick a ready loop at random at a fixed time; or give each loop a random delay before its next few tasks | Delays. With a fixed time, a fiber that polls with `Yield` stops the clock, and no packet can arrive between two ready tasks |
| A crashed process | Unwind its fibers; or leak them | Leak. Unwinding runs destructors that a crash does not run. Each seed is a forked child, which also turns a failed check into a report |
| Timers | One scheduler event for each; or one for each loop | One for each loop, since nearly every timer is a timeout that gets cancelled. The first was not measured |
| Oracle | Search for a linearization; or have each transaction record its predecessors | Predecessors. Every check is then a comparison, made when the result arrives, so the log ends at the violation |
| "On four copies" | Ask the nodes; or search the synced bytes for a random marker | The marker, because it trusts no storage code |
| Fault budget | Track which copies each fault destroys; or fix the victims until the cluster is whole again | Fixed victims at first: one site and one node. That missed the worst faults, so it is tracked now; see below |
| Timeouts | Defaults; or shrunken | About a quarter of the defaults. Idle polling is what costs CPU, so virtual seconds are the budget |

A seed averages about 8 virtual seconds, 42,000 events, 80 commits and 300 reads. That is few commits, so clients skip
their think time just before each fault, and 8% of the seeds are busy throughout. Batches of 5,000 seeds cost 0.12 to
0.16 s of CPU a seed, on a machine with a load average of 30 to 150. A profile was flat: 28% kernel, 17% libc, and no
function above 4%. Linking mimalloc made no difference that this noise let me see.

## What it found

| Defect | Frequency | Fix |
|---|---|---|
| A merge that waited for admission did not notice that its right node had split, and dropped a leaf with its rows | 1 in 45,000 seeds | Check both children. It was found and fixed independently while the seeds ran |
| A lost voter stayed beside its replacement on the same node. That node plus a site then left no read quorum, for good | 4 in 2,000 | No voter set names a node twice |
| Two replicas of a site were named as each other's relay, and stayed at their position for good | 4 in 15,000 | A relayed replica does not relay |
| Log-only voters completed every quorum, which bypassed backpressure | 1 in 15,000 | Two full copies in each quorum; see journal/decisions/site_outage.md |
| A failed copy with no spare node could not be rebuilt while a site was down | 1 in 1,500 | Mark it lost, and rebuild in place |
| Learners that restarted during their promotion stayed "filling" and waited for each other | 1 in 1,500 | A voter is never filling |
| Redo above the read point filled a node's memory, so it could not materialize, stayed overloaded, and blocked recovery | 1 in 6,000 or rarer | A copy with no indexed redo always gets one batch. The cause was inferred from the log; the seed did not survive the change of build |
| A new controller never told a node about a removal, so the copy stayed for good | 1 in 7,000 or rarer | Announce to any node that reports an outdated membership |
| Discarded chunks were not resent for seconds, because each check coincided with a heartbeat in flight | A scripted scenario | Heartbeats do not count |
| Two servers that both lacked a read quorum handed over every second, using up epochs | Seen in another failure's log | Offer to take over only with a read quorum |

Only the first lost data. The others were failures of liveness, which only the convergence check shows.

After the last of these fixes, 15,000 seeds passed on one build and 14,000 others on a later one. 100,000 seeds have not
been run on a single build. 300 seeds passed under AddressSanitizer and UndefinedBehaviorSanitizer, on an earlier build.

## Wrong guesses

- The first four failures were the harness's: its operator could reach a partitioned site, so it saw no need to vouch.
- `NodeStatus.backlog_bytes` is not a measure of memory: it includes redo that is only in the WAL. The check now reads
  the gauge `hexad_storage_redo_memory_bytes`.
- SQLSTATE 53100 was treated as a violation. A volume cannot grow while the controllers are down, so it is correct.
- I expected the operator to be needed rarely. It vouched in 20% of the seeds, because the schedule often restarts the
  three survivors of a site plus a node. That is I6 as designed, and an operator should expect it after such a loss.
- The first durability check counted any four disks. It cannot see a writer with an outdated membership, whose commits
  are lost only after a further, precise failure. It now counts current voters.

## The wider fault model

On release 0.1.0, which passed 100,000 seeds of the faults above, 118 of 1,000 seeds fail once two disks may be old and
directories may be misplaced, 44 of them with lost or torn commits. [fault_model_testing.md](fault_model_testing.md) has the
design and the numbers.

## Deliberate bugs

The mutation check, in one run. The seed is the first failure that it reported, and changes
with the build. A patch passes only on the kind of failure that it names, so a mere loss of liveness does not count.

| Bug | Seed | Detected as |
|---|---|---|
| Acknowledging on three copies | 5 | No write quorum on disk |
| Acknowledging before the sync | 3 | No write quorum on disk |
| Skipping the fence | 85 | Lost commit |
| Counting an empty disk in a read quorum | 872 | Stale read |
| Ignoring a cut | 5 | Lost commit |
| Ignoring the membership epoch (I10) | 2 | No write quorum of current voters |
| Skipping the lease check | 594 | Stale read |
| A replica that shows records above VDL | 1 | The writer lacks what a replica has shown |

Two of these take hundreds of seeds, so the 200 that CTest runs may miss them. Run thousands after a protocol change.

## Tests that broke by accident

| Test | Problem | Replacement |
|---|---|---|
| 18 mutation patches | A patch no longer applied once a nearby line changed, and each needed its own build | `IsBugInjected("name")`, and one build. A run-time flag would have put the bugs into the product, and a compiler flag would have missed the compiler cache for every file, so a generated header selects it |
| Seed 21017081 | Any change of timing gives a seed another history | `HeldBacklogTest.CommitsCompleteWhileAllNodesMaterializeIt`, which [also failed before the fix](../bugs/overloaded_nodes_stall_commits.md) |
| Seed 31027164 | The same | [A scripted scenario](../bugs/crash_loop_restarts_move_in_site_outage.md) |
| Nine probes within 200 seeds | The same | `--require-probes` runs up to 1,500 further seeds |
| Five bug cases that could pass or fail | They asserted nothing | Two already had a known-issue test in virtual time, and two got one. `operator/restarted_node_loses_damage_report` showed its bug in every run, and must now fail |

With the injection points, 15 of the 18 bugs were detected within 300 seeds, `ignore_membership_epoch` at seed 552, and `upgrade_without_pin` at 862.
`ignore_cut` failed 30 of 173 seeds, but none with a message that it listed: the shadow log detects it first, so it now lists that message too.
