# Safety review of replication

A model that wrote none of the code read `src/volume`, `src/storage`, `src/controller` and `src/metadata` against P1 to
P6 and I1 to I10 and I12, looking for a lost commit, a cut record that returns, a wrong read, or an outage that the
promises rule out. This is a review, not a proof or a model check. Its tests ran in the simulator only. It did not cover
the engine, the etcd gateway, or the redo and page encodings.

The merge and its timing assumption, which this entry relies on, were later replaced ([old_disks.md](old_disks.md)). The
current assumptions are in the fault model of `docs/protocol.md`.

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

## Second review

Another model, which also wrote none of the code, checked the argument for log-only voters again, and read what was
added between commits 6d599a6 and 5826ba2. For each mechanism it tried to construct a history that loses an acknowledged
commit, acknowledges on fewer than four copies or two sites, or returns a wrong answer. It found none, and one outage
that the promises rule out. This too is reading, plus simulator tests, and not a proof.

| | Defect | Effect | Test |
|---|---|---|---|
| 10 | Recovery keeps a tail that is on any write quorum, which may be four log-only voters. The full copies then had no hole to notice | The new writer opened, but no copy served the tail's pages until the periodic comparison reached that segment. Transactions that needed them failed meanwhile | `ReadMakesFullCopiesFetchTailThatOnlyLogOnlyVotersHold`, seen to fail without the fix |

Requiring two full copies in step 4 of recovery would have fixed only that history: the same wait follows the loss of
the two full copies that hold an acknowledged commit. Instead, a read that no copy served marks its retry, and a copy
that is behind then starts a gossip round.

| Mechanism | History tried | Why it fails |
|---|---|---|
| Log-only voters | A commit on two full and two log-only copies loses the full copies' site and one log-only copy | The other log-only copy holds it, and its start is on four full copies, two of which survive. A read quorum must include it |
| | A log-only copy skips past the highest VDL that recovery heard | Its node adopts the peer's VDL first, and saves both in one manifest. If it skips after the fence, the tail read is refused and recovery starts again |
| Relays | The relay's own acknowledgement counts for a node behind it, or a stream reaches the wrong node | An acknowledgement counts only for the copy id in it (I10), and the relay does not parse streams |
| | A stalled relay delivers an acknowledgement from before a rollback | The writer drops a relay after 0.5 s of silence and discards its streams' acknowledgements, within the 1.7 s that I6 assumes |
| | A stalled relay delivers a deposed writer's frames after the fence | The node checks the stream's epoch for each frame |
| | A live relay hides a dead node, so that writes are not refused | Only the node's own replies end its silence. The relay's heartbeats belong to no stream |
| Pruned cuts | A copy that missed a pruned cut keeps a void chunk | Pruning needs a fence reply from every member, learners too, and a reply follows the durable application of every earlier cut. Any other node that is behind `pruned_epoch` discards its disk |
| | WAL replay revives a void chunk after its cut was pruned | A node logs and keeps its own cuts, merged with the new ones |
| Memberships from the controller | A deposed or delayed controller sends an old state with a new revision | The revision is that of an atomic read, or of an update that compared both the controller key and the volume key. After a failed update the controller reads its key first and the memberships second |
| | A snapshot recreates, as merged, a copy that a rollback removed | A node's first view always comes from etcd, and later ones need a higher revision |
| Deferred row locks | Another commit changes the row between the unlocked read and the lock | Every change, split, graft or eviction of the leaf raises its frame's latch version before the row lock is released. The version is compared under the lock |
| | A tag, a zero count or a constraint error from a stale read reaches the client | Nothing is flushed before the locks are held, and any outcome but one written row rewinds the messages |
| | A repeated `UPDATE` leaves its first run's index entries | All writes of the statement are discarded. Statements that change a key or a unique index are not deferred |
| Prewritten leaves | Another transaction inserts into the gap before the graft, or holds a position in the replaced leaf | The commit checks the gap under the leaf's latch, and otherwise logs ordinary writes. Freeing the leaf invalidates every position in it |
| | A savepoint, a later write or a repeated statement makes the private tree stale | Each discards the run. The write set still has every entry |
| | A crash leaks or exposes the private tree | It is listed as dropped until the grafting commit erases that entry, and a new writer lists dropped trees before it admits a transaction |
| Built pages | A kept page includes a record that is later cut, or lacks one below a new base | Each change of the base and each cut clears them, and a read that overlapped one saves nothing |

The simulator's random seeds use relays and prune cuts in half of their runs each, and check every acknowledged commit
against the bytes that the disks synced.

## Open

- No tool salvages the directories that fix 8 keeps. The first nodes to start may still erase theirs, while the others
  are a read quorum in etcd's view.
- A stall of page file I/O alone, with a working WAL, is not detected. Readers hedge around it.
- Two log-only voters that are both behind the retained log block repair in a site with no other spare node.
- A full copy that lacks only the tail of an idle segment finds that out by the periodic comparison, which asks one peer
  a second. With 40 copies on a node that can take minutes, unless a write, a membership change or a retried read comes
  first.
- Cuts are pruned only in etcd. A node's own list grows by about 15 bytes per recovery, and is sent with every comparison.
