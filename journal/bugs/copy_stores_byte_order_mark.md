# COPY stored the byte order mark of a Windows file

**Found by** an independent, model-run test of [another fix](copy_drops_leading_u_feff.md).

**Symptom.** The first key of a tab-separated file from Notepad started with U+FEFF.

**Cause.** The text format kept the mark before any string column.

**Fix.** It is kept only if the line ends with a bare line feed, as each line of a dump does. Such a file from an editor is byte for byte
a valid dump, so no rule can serve both; it keeps the mark and gets the warning. Testing for pg_dump's settings was rejected: it would
lose the character in `COPY TO` from PostgreSQL followed by `COPY FROM`.

**Test.** `tests/cases/reports/copy_stores_byte_order_mark.py`.

**Cost.** None.
