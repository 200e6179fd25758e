# A rebuild replaced a segment with an empty one, and its intact disks then deleted it

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** All six nodes of a segment had started without their mounts before etcd was lost. The rebuild succeeded, and the returning disks deleted their copies.

**Cause.** The rebuild creates a segment empty if its nodes' disks answer and none has heard of it. It took any disk of the volume for the node's original one.

**Fix.** A node that sees a membership with a copy on another of its disks stores `lost_segment_count`, a bound above that segment. For every lower segment
the rebuild counts the disk as missing. Counting every replaced disk as missing was rejected: an old cluster could then never create a segment that was
really unannounced.

**Test.** `backup/rebuild_replaces_segment_with_empty_one`, and `EmptyDisksTest`.

**Cost.** One field in the manifest and the WAL.
