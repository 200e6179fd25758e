# A full store never freed its expired objects

**Found by** an independent, model-run test of outages.

**Symptom.** A full store stayed full after `retention` was lowered, and the status blamed a slow store.

**Cause.** Collection began only after a log object was written, and needs a checkpoint before it deletes. A standby's next read cleared the
write's error.

**Fix.** The store has a reserve of 8 MiB. When a write finds no space, and something has expired or the retention was lowered, an archiver
deletes the reserve, replaces the catalog, and deletes the unused objects at once. Deleting first would need no reserve, but the log objects
after the last checkpoint are the only record of the catalog. A write's error stays until some archiver has written.

**Test.** `outages/full_store_never_frees_expired_objects.py` and `FullStoreFreesWhatALowerRetentionHasExpired`.

**Cost.** 8 MiB for each backup. A store that filled before the upgrade has no reserve. A segment's old snapshot keeps all later log in use, so
a backup that is younger than half of its former retention may have nothing to expire. Under load, the new log then takes the reserve before
new snapshots pass the horizon, as the first version of the simulated test showed. Such a store must be enlarged.
