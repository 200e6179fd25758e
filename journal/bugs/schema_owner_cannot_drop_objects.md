# The owner of a schema could not drop another role's object in it

**Found by** a random comparison of privileges with PostgreSQL 15.

**Symptom.** `DROP TABLE` and `DROP SCHEMA ... CASCADE` gave 42501.

**Cause.** Every schema change required ownership of the object itself.

**Fix.** During `DROP`, ownership of the object's schema suffices.

**Test.** `test_owner_of_schema_can_drop_but_not_change_its_objects`, which also runs on PostgreSQL.

**Cost.** None expected; not timed.
