# The output of an enum corrupted the reply stream

**Found by** an independent, model-run test of clients and dumps.

**Symptom.** After a restart, a `SELECT` of a mostly NULL enum column made libpq lose synchronization.

**Cause.** The row was encoded in the connection's output buffer. Looking up a label can suspend, and the sending fiber then sent and moved
the incomplete message.

**Fix.** A row with a column whose output reads the catalog is encoded in its own buffer, and appended when it is complete.

**Test.** `tests/cases/clients/enum_output_corrupts_reply_stream.py`.

**Cost.** One allocation and one copy for each such row. Not timed.
