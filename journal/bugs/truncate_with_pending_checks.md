# TRUNCATE with pending foreign key checks: no bug

**Found by** a comparison with PostgreSQL 15, which refuses it with 55006.

**Result.** It cannot leave an orphan. A referenced table is truncated only with its referencing tables, a check looks at the rows that exist
when it runs, and a rollback to a savepoint restores the rows and keeps their checks. docs/schema.md lists the difference.

**Test.** `CatalogTest.TruncateWithPendingChecksLeavesNoOrphan`.
