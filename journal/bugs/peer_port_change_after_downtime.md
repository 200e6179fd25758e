# An etcd member with a new peer port never caught up after a long stop

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A member that had missed a compaction of the Raft log stayed unhealthy after a restart with a new `peer_port`.

**Cause.** It registered its address only through its own etcd. That serves nothing until it has a snapshot, which the leader sends to the
old address.

**Fix.** After 5 s a verified member also registers through the other members. As before, that needs its identity to be a current voter. It
changes no set of voters, so no commit is at risk.

**Test.** The script of this name, which failed before.

**Cost.** A few requests every 5 s while a member has no leader.
