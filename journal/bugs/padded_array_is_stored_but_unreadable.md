# A committed char(n)[] value could not be read

**Found by** an independent, model-run test of clients and SQL.

**Symptom.** `SELECT` and pg_dump failed with 54000. A large `timestamptz[]` was dumped, but not restored.

**Cause.** Writing checked the encoding, which omitted the padding, and reading the padded size. Parsing assumed that text is at most eight
times the encoding.

**Fix.** An array's encoding includes the padding, so the one check at its construction covers it. Reading allows 64 MiB, so values that
0.3.0 stored come back. Parsing is bounded by the number of elements.

**Test.** `schema/padded_array_is_stored_but_unreadable`, and `schema_edge_cases.sql`.

**Cost.** Padded arrays take more space; the format is the same.
