# COPY removed U+FEFF from a dump's first value

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** The key differed from PostgreSQL's, without a notice.

**Cause.** The reader skipped a byte order mark in every format.

**Fix.** In part. pg_restore and dump scripts [keep the character](copy_stores_byte_order_mark.md). A bare `COPY TO` of PostgreSQL that is
piped into `COPY FROM` still loses it, with a notice: its bytes are those of an editor's file with a byte order mark. Keeping the character
for all such input was tried, and stored the mark of ordinary files, which are far more common. Refusing the input would break the loads
that 0.3.0 accepted.

**Test.** `reports/copy_drops_leading_u_feff`, which is expected to fail.

**Cost.** None.
