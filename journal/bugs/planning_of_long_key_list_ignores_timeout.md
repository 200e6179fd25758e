# Planning a long list ignored the statement timeout

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** A window with 100,000 keys held its thread for 15 to 20 s.

**Cause.** Each item copied a set of slots, and these lists had no limit.

**Fix.** The keys of a window or an aggregate, and the columns of one `FROM` item's functions, are limited to 1,664 (54011). Adding later
slots to a set no longer copies it. Binding checks for interrupts beyond 1,000 nodes.

**Test.** `tests/cases/queries/planning_of_long_key_list_ignores_timeout.py`, and `QueryTest.KeyOfOneRowIsChargedWhileItGrows` for the
limits.

**Cost.** None expected; not timed.
