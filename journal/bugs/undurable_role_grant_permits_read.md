# A GRANT that never committed let a user read a table

**Found by** an independent, model-run test of the engine. The same for a schema's `USAGE` was a lead from reading, and was then shown
on the released version.

**Symptom.** While the storage nodes were paused, a user read rows through a role whose `GRANT` was then lost. With an undurable `GRANT
USAGE`, a prepared `DELETE` revealed that a row was absent.

**Cause.** The inherited roles, and each statement's last authorization, outlived the observation of the change, which `ROLLBACK`
discards.

**Fix.** That of [the foreign key's cache](foreign_key_check_misses_undurable_rewrite.md): both are derived from the catalog's
generation.

**Test.** `tests/cases/engine/undurable_role_grant_permits_read.py` and `undurable_schema_grant_permits_read.py`.

**Cost.** None further.
