# COPY removed U+FEFF from a dump's first value

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** The key differed from PostgreSQL's, without a notice.

**Cause.** The reader skipped a byte order mark in every format.

**Fix.** The bytes are ambiguous only before a string column and without a header. There the text format, which dumps use, keeps them and
warns; CSV, which spreadsheets write, skips them and sends a notice. Everywhere else they are skipped as before.

**Test.** `reports/copy_drops_leading_u_feff`.

**Cost.** A tab-separated file with a byte order mark, no header, [LF line endings](copy_stores_byte_order_mark.md) and a leading string column now stores the mark, as in PostgreSQL, with a
warning.
