# A member that had missed the rebuild never rejoined

**Found by** an independent, model-run test of backup and rebuild.

**Symptom.** A member that returned without a reboot ran the former etcd indefinitely, and logged "cluster ID mismatch".

**Cause.** A verified member skipped the start rule, and never compared its cluster with the others'.

**Fix.** It applies the [rule for former logs](former_etcd_members_block_start.md) at its start, and to the survey that it makes every 2 s. It then
stops its etcd and rejoins. The former log stays in `member.retired`.

**Test.** `backup/former_etcd_member_never_rejoins`.

**Cost.** None.
