# One controller without the store's mount stopped the other archivers

**Found by** an independent, model-run test of the backup's fixes.

**Symptom.** After it had run alone for two collection periods, no later commit became restorable.

**Cause.** It continued in its empty directory, and recorded ever higher log numbers in etcd. The others took their intact store for a
damaged one.

**Fix.** An archiver records its log number only while its store has a restorable range. No node uploads a snapshot to a directory that only
the controller sees.

**Test.** `backup/one_empty_store_stops_all_archivers`.

**Cost.** Lost log objects are not noticed through etcd before a backup's first restorable point.
