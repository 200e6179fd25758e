# Expired snapshots prevented all pinning

**Found by** an independent, model-run test of the storage nodes.

**Symptom.** With 16 sessions idle beyond `max_snapshot_age`, a new snapshot got 72000 after a few seconds of updates.

**Cause.** `SnapshotList` kept only the 16 oldest snapshots, expired or not, and the writer pins only listed ones.

**Fix.** The list has every snapshot in use. `ReadPoint`, which alone knows those that have expired, already skipped them and applied the limit of 16.

**Test.** `tests/cases/storage/expired_snapshots_prevent_pinning.py`, and `PinningTest.ExpiredSnapshotsNeitherHoldTheReadPointNorPreventPinning`.

**Cost.** A replica's report has 8 bytes for each distinct snapshot in use. Not timed.
