# Prepared statements kept their encoded key ranges outside the memory limits

**Found by** an independent, model-run test of the clients.

**Symptom.** 300 prepared DELETEs, each executed once with a 1 MB range bound, kept 645 MiB.

**Cause.** The count of a plan's scratch memory omitted its scanner's bounds and keys, and a SELECT's scanners for read-ahead.

**Fix.** All are counted, so such plans are discarded above the session's limit.

**Test.** The script of this name, which failed before.

**Cost.** None. Counting short keys too made a statement with 300,000 of them be planned for each execution, so they are exempt.
