# An accepted loss of commits could cut a transaction at the end of a delta file

**Found by** reading, and then reproduced in the simulator.

**Symptom.** A transaction of several batches changes two segments. The first one's copies move its records to a delta file, and the second one's
disks are restored. `hexad recover --accept-data-loss` offered a prefix with only the first segment's records.

**Cause.** The search for a prefix starts at the highest minimum read point or delta end, and took that start for a transaction end. A minimum
read point is one. A delta file ends with its segment's last chunk, which may be anywhere in a transaction.

**Fix.** A node reports the two separately. If the search finds no transaction end above its start, the start must be a VDL or a minimum read
point that some node reports, or a published cut. Otherwise no prefix is intact. Reporting the node's VDL instead of the delta end needs no new field,
but would refuse every prefix between the two.

**Test.** `TornLogTest.ConsentOpensNoLogAtADeltaEndWithinATransaction`.
