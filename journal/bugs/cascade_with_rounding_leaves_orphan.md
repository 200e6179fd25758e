# ON UPDATE CASCADE left an orphan through rounding

**Found by** an independent, model-run test of transactions.

**Symptom.** A `numeric(4, 1)` column kept 1.5 when its key became 1.52.

**Cause.** The cast gave the old value, and an unchanged reference is not checked.

**Fix.** If a referencing column has a type modifier that the key lacks, the cascade is followed by the check that no row refers to the old key.
PostgreSQL 15 leaves the orphan.

**Test.** `tests/cases/transactions/cascade_with_rounding_leaves_orphan.py`.

**Cost.** One more lookup for each cascaded key of such a foreign key.
