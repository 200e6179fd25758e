# Nothing reported that the backup went to another store

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** The only running controller lacked the store's mount, and archived to a local directory. `hexad backup status` showed no problem,
and `verify` succeeded, although the store got no commit.

**Cause.** Since [the earlier fix](site_without_store_stops_all_archivers.md), the commands ignored etcd's record of another origin, as an
archiver must.

**Fix.** Both commands report such a record if it lasts for 2 s. An archiver records a new store shortly after it has become restorable.

**Test.** `backup/backup_in_other_store_is_not_reported`.

**Cost.** One more read of etcd. `hexad status` still describes the store that the controller sees. While both stores are written, the
commands usually report nothing.
