# Safety review of replication

A model that wrote none of the code read `src/volume`, `src/storage`, `src/controller` and `src/metadata` against P1 to
P6 and I1 to I10 and I12, looking for a lost commit, a cut record that returns, a wrong read, or an outage that the
promises rule out. This is a review, not a proof or a model check. Its tests ran in the simulator only. It did not cover
the engine, the etcd gateway, or the redo and page encodings.

## Log-only voters

The argument in `docs/protocol.md` holds under the assumptions below, after fixes 3 and 4. It rests on one invariant:
**every record up to a log-only copy's SCL is on that copy, or has been on a write quorum of full copies.**

| Step | Why the invariant, and a write quorum for every commit, are preserved |
|---|---|
| A commit | I4 counts at most two votes per site, so four votes are four nodes in at least two sites. A log-only copy skips only records at or below VDL, so it never votes for a new record that it does not hold |
| Discarding, or skipping ahead | Needs a write quorum of full voters, under a membership at least as new as theirs (fix 3). So step 3 of any later change sees those records |
| Adding voters | Step 4 brings four full copies to the higher of step 3's target and the SCLs of the joining copies |
| A joint membership, or its reversal | A commit has a quorum of the old set too, and recovery reads the old set |
| Removing them, or replacing a full copy | Step 4 counts full copies only |
| The exception in step 4 | The full copies do not change. A counted log-only copy holds each record, or the record is on four full copies that are still members. If one of those is dead, the record has three copies, as it would without log-only voters |
| The site returns, and then another site and a node are lost | One holder of each commit survives. If it is log-only, a surviving full copy has reached its start, and can fetch the rest. The survivors are a read quorum, provided that the returned site's copies have merged |
| Recovery | It reads only above the highest VDL heard, and a copy's start is at most the VDL that its node reports |
| A merge (I6) | The peers must be a read quorum without the copy itself, so they meet every write quorum that it was in. Learners never count, and only raise the SCL to be reached. Log-only peers count, by the invariant |

Assumptions and costs:

- etcd is linearizable and keeps its data, a completed sync is durable, and processes do not lie.
- At most one disk is rolled back without detection, and it is the "one more node". Its rollback and restart take
  longer than the writer needs to notice its silence (1.7 s), and the writer is not paused meanwhile. Removing this
  assumption needs peers to carry each other's restart counts in their acknowledgements. That was not built.
- A log-only copy counts as the "one more node" when it is lost, down or unmerged. With a site down, any two unavailable
  survivors of eight block recovery and membership change. Without log-only voters it takes two of four. So they make
  commits more available, and recovery less so.
- "Reachable" includes a full copy that has been silent for up to 30 s, while a log-only voter in its site answers.

## Findings

Each has a test. Those of 1 to 8 were seen to fail without the fix.

| | Defect | Effect | Test |
|---|---|---|---|
| 1 | A node with a stalled disk answered reconnections and status requests from memory | It was never unreachable and never replaced. With a site down, commits stopped for as long as the stall lasted, and writes were not refused | `NodeWithStalledDiskIsUnreachableAndReplaced` |
| 2 | The writer kept a disconnected node's acknowledgements | After a rollback and a merge, a commit was acknowledged on three disks, and a read quorum lacked it | `AcknowledgementOfRolledBackCopyDoesNotCount` |
| 3 | A log-only copy with an outdated membership counted a full copy that was being replaced | It could discard a commit that then had three copies | `LogOnlyCopyWithOutdatedMembershipKeepsChunks` |
| 4 | The 30 s timeout applied even if the site's log-only voters were silent too | After the loss of that site and a node, writes were accepted with three reachable full copies | `SilentLogOnlyVotersDoNotExtendTheSilenceTimeout` |
| 5 | A peer that offered its log and then timed out ruled out a page transfer | Repair made no progress | `LearnerTransfersPagesIfTheOnlyPeerWithTheLogCannotReadIt` |
| 6 | To free a node, the planner could keep the log-only voter that was unable to catch up | The change could be reverted and planned again forever | `RepairTakesNodeOfLaggingLogOnlyVoter` |
| 7 | A node whose disk stalled after the fence answered later fences from memory | Every attempt of a recovery could choose it for the tail | `FenceFailsWhileAWalReadIsStalled` |
| 8 | A node erased a rolled-back or corrupt disk unconditionally | If all disks lost their last writes, which is beyond P1, the whole volume was erased at the next start | `KeepsARolledBackDiskThatNoReadQuorumCanReplace` |
| 9 | A commit needs two full copies, but writes were admitted with fewer answering | They waited for up to 30 s instead of being refused | `RefusesWhileFewerThanTwoFullCopiesAnswer` |

The simulator had missed 1 because its disk also stalled `GetSpace`, which `statvfs` answers from memory. Finding 5
appeared only once 1 was fixed. The first version of the test for 2 still failed with the fix, because the simulated
node restarted and merged within the silence timeout. That is the assumption above, and the test now waits it out.

## Not found

Reading found no data race, lock-order inversion, suspension under a `std::mutex`, or reference that a suspension
invalidates. The writer's mutex precedes those of the publisher, the backlog, the segment positions and the topology,
and none of these calls back. A node's background loop reads a page table only under `PageWriteLock`, and redo only
through a snapshot. No request was found that fails a `HEXAD_CHECK`. Peers are trusted beyond that: any holder of a
cluster certificate can raise a node's epoch or its VDL.

## Open

- No tool salvages the directories that fix 8 keeps. The first nodes to start may still erase theirs, while the others
  are a read quorum in etcd's view.
- A stall of page file I/O alone, with a working WAL, is not detected. Readers hedge around it.
- Two log-only voters that are both behind the retained log block repair in a site with no other spare node.
- A full copy that lacks only the tail of an idle segment finds that out by the periodic comparison, which asks one peer
  a second. With 40 copies on a node that can take minutes, unless a write or a membership change comes first.
- The list of cuts grows by about 15 bytes per recovery, is sent with every comparison, and is never pruned. It would
  reach etcd's default request limit of 1.5 MiB after roughly 100,000 recoveries (calculated, not measured).
