# A query of over 64 MiB ended the connection

**Found by** an independent, model-run comparison of the manual's pages.

**Symptom.** `docs/sql.md` allows 128 MiB of query text, and promises 54000 beyond that. A query of 70 MiB got FATAL 08P01.

**Cause.** The protocol layer had one limit for all messages, below that of the parser.

**Fix.** Query and Parse messages are buffered up to the parser's limit and 1 MiB more. A longer one is discarded as it arrives, and fails
with 54000 like any statement. As in PostgreSQL, a length above 1 GiB ends the connection.

**Test.** `Framing.QueryTextHasItsOwnLimit` failed without the fix. The script of this name in `tests/cases` shows it on real processes.
`test_oversized_message_ends_only_its_connection` required the old behaviour, and now sends a Bind message of the same size.

**Cost.** Such a message takes up to 256 MiB of `total_input_memory`, and gets FATAL 53200 if that is not free.
