# COPY changed or dropped three unusual rows

**Found by** an independent, model-run test of the clients and connectors, which compared with PostgreSQL 15.

| Symptom | Cause | Fix |
|---|---|---|
| An export and import removed U+FEFF from the first value | The reader skips a byte order mark, and the writer left that character bare | The writer escapes or quotes it at the start of any row. PostgreSQL reads both forms as the same value |
| In CSV, a last row `\.` without a line ending was dropped | The reader took it for the end-of-data marker | In CSV the marker needs its line ending, as in PostgreSQL 15. `CopyReader.StopsAtTheEndOfDataMarker` had asserted the old result |
| The export of a table without columns was refused | An empty line counted as one field | It has none if the table has no columns |

**Test.** `sql/copy_round_trip_changes_rows` fails without the fixes.

**Cost.** One prefix comparison for each exported row. A file from PostgreSQL whose first value begins with U+FEFF still loses it: it has the same
bytes as a file with a byte order mark.
Nor does a `NULL` text that begins with U+FEFF survive in the first field of a file.
