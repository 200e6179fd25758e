# Of two violated foreign keys, the error named another than PostgreSQL

**Found by** 1 of 99 seeds of the random foreign key test.

**Cause.** PostgreSQL's checks belong to row versions. It skips the check of a version that has been replaced, and queues a new one whenever a
transaction updates a row that it has written itself, even if the key is unchanged. Hexad's checks named only a key. It also repeated checks that
`SET CONSTRAINTS` had run, at their old position, and ran the actions of one row by index instead of in order of creation.

**Fix.** The queue records replacements and `SET CONSTRAINTS` as entries, which a rollback to a savepoint removes like any other. Superseded checks
are not dropped but run last. So a row needs only a hash, and a mistake in this order cannot admit a violation.

**Test.** `foreign_key_order_cases.sql`, compared with PostgreSQL by `test_sql_schema.py`. It failed before.

**Cost.** With a deferred foreign key, a second write of a row in one transaction costs a second check, as in PostgreSQL.
