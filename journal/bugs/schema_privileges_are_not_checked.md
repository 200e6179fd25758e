# Statements skipped a schema's privileges

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** Without `CREATE`, a user renamed its table to hide another, and read what others inserted.

**Cause.** Only `LockCreationSchema` checked `CREATE`, and no lookup of a type or a `regclass` checked `USAGE`.

**Fix.** Every name is taken through `TryReserveRelationName` or `ReserveTypeName`, which check `CREATE`. A new owner needs it too. Lookups
check `USAGE`, except inside a view. The new random comparison with PostgreSQL then found that a table with a key or a sequence needs
`USAGE`. It also showed that PostgreSQL fails a foreign key's check if the table's owner has lost its own privileges. Hexad does not: an
owner need not be a user here, so restored tables would refuse every write.

**Test.** `clients/schema_privileges_are_not_checked`, and `test_sql_owners.py`.

**Cost.** Only restricted sessions make the checks.
