# One stalled or unresolvable etcd member kept another from rejoining

**Found by** blocking `fsync` in the member with the lowest peer URL, and by removing a dead site's names from the hosts file.

**Symptom.** In the first case a rebooted member took its removed identity eight times, and `hexad etcd` then exited with status 0,
which its unit does not restart. In the second, etcd 3.4.23 panicked at each attempt. Either way each reboot cost a voter.

**Cause.** An etcd without a log asks the peers for the member list, takes its identity from the first that answers, and resolves
every member's URL to compare the list with its flags.

**Fix.** The supervisor has the new identity and the cluster's id from the reply to its own request. It writes them into a log without
entries, which is the state of an etcd that crashed just after joining. From there etcd asks no peer and resolves no name, and it
learns the leader's address from the leader's first message. That also removed the wait for every member to catch up before a join.
A join that fails eight times now ends with status 1.

**Rejected.** Reordering or omitting entries of `--initial-cluster`: etcd sorts them, and requires them all. A private hosts file
for etcd: it needs a mount namespace, and leaves the old member list.

**Test.** `operator/stalled_etcd_member` and `operator/unresolvable_member_blocks_rejoin`, which failed before.
