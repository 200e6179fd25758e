# COPY stored the byte order mark of a Windows file

**Found by** an independent, model-run test of [another fix](copy_drops_leading_u_feff.md).

**Symptom.** The first key of a tab-separated file from Notepad started with U+FEFF.

**Cause.** The text format kept the mark before any string column.

**Fix.** The first fix kept the mark only if the line ended with a bare line feed, so an editor's file with LF endings still stored it,
which 0.3.0 had not. Such a file is byte for byte a valid dump, so no rule on the data serves both. The mark is now kept only if the
session has also set `row_security` to `off`, as pg_restore and every dump script do. Hexad's own `COPY TO` escapes the character.

**Test.** `reports/copy_stores_byte_order_mark`, and the restores in `tool_checks/pg_dump_psql.py`. Variants of a text and a CSV file
showed no other misreading of their encoding or line endings.

**Cost.** PostgreSQL's bare `COPY TO` output [loses the character again](copy_drops_leading_u_feff.md).
