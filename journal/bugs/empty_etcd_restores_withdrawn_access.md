# An etcd that awaited its rebuild brought back a removed user and revoked certificates

**Found by** an independent, model-run test of backup and rebuild.

**Symptom.** After a refused rebuild and a controller's restart, the removed user `hexad` committed on the running writer, and the servers
answered a revoked certificate.

**Cause.** Servers took the empty etcd's users and revocations as current. Each controller's start creates the initial user if it has no tombstone.

**Fix.** `ListUsers` fails while etcd has no volume, so a server keeps its last users, and one that has just started has none. A process keeps each
revocation that etcd lacks, and saves its list in the file `revocations` of its directory, so a restart forgets none. The rebuild replaces the users
of the empty etcd, and keeps its later revocations. A host that is deployed anew knows no revocation until the rebuild has finished.

**Test.** `backup/empty_etcd_restores_withdrawn_access`, `UsersAreUnavailableWithoutVolume`, and
`test_restarted_server_refuses_a_revoked_certificate_while_etcd_is_empty`.

**Cost.** Each read of the users also reads the volume record. Not timed.
