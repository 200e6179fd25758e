# A paused library replica cannot read at the positions that it is given

**Found by** an independent, model-run test of the connectors and the volume library.

**Symptom.** After a pause of 5 s under load, `ReadPage(page, position)` inside `HandleRedo` or `HandleAttachment` returned `OutOfRange`
until the replica had caught up. `volume.h` says that pages can be read there. No wrong page was returned.

**Cause.** That of [the expired snapshots](short_pause_expires_replica_snapshot.md): after `replica_grace_period` the minimum read point
passes a silent replica. `RedoPublisher::AttachReplica` still resumes it at its old position if the backlog has the redo.

**Not fixed. Tried:** a replica whose position is below the minimum read point attaches at the durable LSN. That skips redo, so the replica
must drop its cache, which docs/protocol.md promises to keep. Three `CacheSurvivalTest` cases failed, among them
`ReplicaPausedForManyTimeoutsKeepsItsCache` and `ConsecutiveFailoversUnderLoadKeepEveryCache`, so it was undone. Holding redo for a silent
replica had already been undone twice. With the attempt, the test below also still failed for two of its four seeds.

`volume.h` and the manual now say what `OutOfRange` means, and what a listener should do.

**Test.** KnownIssue.PausedReplicaCannotReadDeliveredPosition is expected to fail. Its control pauses for 1 s.
