# A replica that cannot read etcd cannot read a new segment

**Open.** Found by reading, and confirmed by an independent, model-run test. No answer is wrong, and no commit is affected.

**Symptom.** The writer adopts a new segment, and etcd becomes unavailable to a replica before its next poll, within 0.1 s or through a longer partition. The replica
still gets the segment's redo. A query that misses one of its pages waits for `page_read_timeout`, and fails, until the replica has read etcd.

**Cause.** Servers take memberships only from etcd.

**Possible fix.** The writer could send memberships in the redo stream. A copy refuses a read that it cannot answer (I7), so any membership is safe for reads. But a promoted replica
must commit only under memberships from etcd (I10), so it would need a second set of routes.

**Test.** `KnownIssue.ReplicaNeedsEtcdToReadNewSegment`.
