# A COPY error named the wrong line

**Found by** an independent, model-run test of clients.

**How it showed.** After two CSV fields of three lines each, a bad value on line 8 was reported on line 4.

**Cause.** The reader counted rows, and a batch of insertions assumed one line for each row.

**Fix.** Quoted line endings count, and a batch keeps each row's line. As in PostgreSQL, that is the line on which the row ends.

**Test.** `tests/integration/test_copy_errors.py` compares the line with PostgreSQL's, for three line endings. It failed without the fix.

**Cost.** One more pass over each CSV row.
