# A new table got an existing table's OID

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** After 537 million generated row keys, a new table took over another's foreign keys, and orphans committed.

**Cause.** Row keys and OIDs share one counter, which `MakeOid` reduces modulo a prime. Only sequences and types reserved their OIDs, and
only against each other.

**Fix.** `GenerateOid` serves every kind. Once the counter has wrapped, it skips any OID in the catalog. It always locks the OID, so it also
waits for an uncommitted creator. Reservation entries were the alternative: existing tables have none, and each drop would have to erase
them. Two tables of format 1 or 2 whose derived OIDs already collide are not separated.

**Test.** `clients/new_table_reuses_oid`.

**Cost.** One object lock for each new object. After the wrap, a pass over the decoded catalog too. Not timed.
