# REVOKE did not reach a REPEATABLE READ transaction on a replica

**Found by** an independent, model-run test of clients.

**Symptom.** A restricted user kept reading a table for as long as its snapshot lasted.

**Cause.** A replica plans with its snapshot's catalog, and privileges came from the same version.

**Fix.** `Authorizer` reads roles, owners and access lists from the newest version that the replica has, and finds objects there by
OID. A table that has been dropped gives a restricted user 40001, since its last privileges are unknown.

**Test.** `tests/cases/clients/revoke_ignored_in_replica_transaction.py`; `CatalogSnapshotTest.ReplicaChecksTheNewestPrivileges`.

**Cost.** Two atomic loads in each statement of a restricted user. Not timed.
