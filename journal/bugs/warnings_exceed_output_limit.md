# Warnings bypassed the limit on unsent output

**Found by** an independent, model-run test of the clients.

**Symptom.** An aggregate that warned four times for each of a million rows grew the writer by over 300 MiB.

**Cause.** `SendNotice` appended to the output without backpressure, and no row followed until the end.

**Fix.** It applies backpressure as rows do. The functions that warn are volatile, so they run in no deferred or speculative statement, and may suspend as `pg_sleep` does.

**Test.** `Notices.WaitForTheClientToRead`, which failed before.

**Cost.** None.
