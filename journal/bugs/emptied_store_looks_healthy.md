# An emptied store looked healthy for five minutes

**Found by** an independent, model-run test of the status page.

**Symptom.** After `mv store store.away; mkdir store`, as with a lost mount, the page and both status commands showed a current backup.

**Cause.** Archivers kept their catalog in memory, and wrote on into the empty directory. A problem was shown only if the latest point was
old.

**Fix.** Before each write or poll, an archiver reads the log object that was the newest at its previous check. If that is gone, it reloads
the catalog from the store, reports the damage at once and writes nothing, so the backup is whole if the mount returns. Runs that a
collection finds missing enter the next log entry, and every status omits their points.

**Test.** `WaitsForAStoreThatHasBeenReplacedAndLosesNothingWhenItReturns`, `StatusOmitsThePointsOfAMissingRunFromItsDiscovery` and
`test_backup.py`.

**Cost.** Up to two more reads a second for each archiver. `backup status` lists the store. Not timed.
