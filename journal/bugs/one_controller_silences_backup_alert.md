# One controller without the [backup] table silenced the backup alert

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `HexadBackupBehind` never fired while one controller had not been restarted with the table. If that one was active, `hexad status` said "Backup none".

**Cause.** It exported an age of 0, and the rule takes the minimum. A controller that restarted without the store had the same effect for 60 s, since it exports its uptime.

**Fix.** Without a backup the gauge is absent. The rule prefers the controllers with `hexad_backup_restorable`. Both status commands name the controllers that lack the table,
and show another one's view of the backup. `status --wait` ignores them, because it runs between the restarts that turn a backup on.

**Test.** The case of this name, which now also checks the status, and `test_backup_alert_uses_the_controllers_that_know_a_point`.

**Cost.** With a backup, a silent standby controller delays `hexad status` by 100 ms.
