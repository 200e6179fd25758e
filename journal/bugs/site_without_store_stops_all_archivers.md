# A site without the store's mount stopped the other archivers

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** A controller and its site's nodes saw an empty directory, and ran alone for two collection periods. The real store then got no
later commit.

**Cause.** [The earlier fix](one_empty_store_stops_all_archivers.md) assumed that such a directory never becomes restorable, but one site
has a copy of every segment. Its archiver recorded ever higher log numbers in etcd.

**Fix.** A backup that continues in an empty store gets a new origin, which the record in etcd names. An archiver ignores the record of
another origin, unless its own store is empty. So both stores continue.

**Test.** `backup/site_without_store_stops_all_archivers`.

**Cost.** Format: `origin_id` in the catalog and in etcd. While two stores are written, the loss of the newest log objects can be noticed
late, and a controller's status describes the store that it sees.
