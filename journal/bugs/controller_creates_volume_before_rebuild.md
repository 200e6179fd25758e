# A controller created an empty volume in the etcd that awaited its rebuild

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With two empty nodes in each site, a server became the writer of a new volume 30 s into a waiting rebuild, which was then refused.

**Cause.** Nodes with data did not register in an etcd without a volume, so the controller took it for a new cluster.

**Fix.** Such a node registers as one that refuses this etcd, which stops every controller update, and shows in `hexad status`. In case all of them are
down, an update without a volume also requires that no rebuild has begun.

**Test.** `backup/controller_creates_volume_before_rebuild`, and `EmptyDisksTest`.

**Cost.** A new cluster waits while one of its nodes runs on a disk of another volume.
