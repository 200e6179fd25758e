# A segment that no controller announced blocked failover

**Found by** a switchover in `test_three_restored_disks_keep_the_volume_closed`, which ends the controllers just after the volume has grown.

**Cause.** The new segments were in etcd, but the nodes had not received them. A node reads etcd when it is asked for an unknown
copy, but a successor's survey names no copy, and an idle segment gets no chunk. So the segment had no read quorum until a controller ran.

**Fix.** After a failed survey, the server sends `min_revision` to each node that replied without its copy of a segment in its first membership.

**Test.** `VolumeGrowthTest.FailoverSucceedsIfControllersEndBeforeAnnouncingASegment`.
