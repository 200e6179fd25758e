# A former owner kept an earlier grant

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** It still updated a table that it had given away.

**Cause.** Each of three paths replaced only the owner's name.

**Fix.** `ChangeOwner` serves every kind, and merges either owner's grant into the owner's own privileges, as PostgreSQL does.

**Test.** `clients/former_owner_keeps_privileges`, and `test_sql_owners.py`.

**Cost.** None.
