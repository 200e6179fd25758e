# An unrelated schema change moved a prepared statement's timestamp

**Found by** an independent, model-run test, as a lead that was seen once.

**Symptom.** After `SET TimeZone` and any `CREATE TABLE`, a prepared statement that names an enum type read its `timestamptz` literal in the new zone.

**Cause.** A statement that names a type or a sequence is planned again after every schema change, with the current settings.

**Fix.** It keeps its time zone unless one of its tables or the search path has changed, which is when PostgreSQL plans again.

**Test.** `CatalogTest.StatementThatNamesATypeKeepsItsLiteralsAfterAnUnrelatedChange`.

**Cost.** Such a plan is not shared. Not timed.
