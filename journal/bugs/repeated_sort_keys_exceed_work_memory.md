# One row's key could exhaust the server's memory

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** 1,500 sort keys of one 1 MB value took 2 GB before 53200.

**Cause.** A key was complete before anything charged it.

**Fix.** Sorts, windows, groups, aggregates and hash joins build their keys in a `KeyBuffer`, which charges its growth after each column.

**Test.** `tests/cases/queries/repeated_sort_keys_exceed_work_memory.py`, and `QueryTest.KeyOfOneRowIsChargedWhileItGrows`.

**Cost.** One comparison for each key column. Not timed.
