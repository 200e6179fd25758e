# Random query seeds 111 and 116 differed from PostgreSQL

**Found by** the differential test of queries.

**Symptom.** PostgreSQL 15 gave 21000, "more than one row returned by a subquery", where Hexad gave rows.

**Cause.** A bug of PostgreSQL. `SELECT min(a) FROM t ORDER BY 1 FETCH FIRST 2 ROWS WITH TIES` has no subquery, and gives that error if `a`
has an index and its minimum occurs twice. Both seeds have that form. Probably the planner's rewrite of `min` to `ORDER BY a LIMIT 1`
inherits `WITH TIES`.

**Fix.** None in Hexad, which returns the minimum.

**Test.** None. CI does not run those seeds.

**Cost.** None.
