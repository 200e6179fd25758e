# A refused rebuild ended every session of the running writer

**Found by** an independent, model-run test of backup and rebuild.

**Symptom.** After `hexad metadata rebuild` had refused, sessions ended with 57P01 and no login succeeded.

**Cause.** The command had founded an empty etcd, and the server took its empty list of users as their removal.

**Fix.** `ListUsers` fails while etcd has no volume, as in [the related bug](empty_etcd_restores_withdrawn_access.md). That covers the archiver too.

**Test.** `backup/refused_rebuild_ends_all_sessions`.

**Cost.** None.
