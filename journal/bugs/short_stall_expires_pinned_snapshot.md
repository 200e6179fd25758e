# A short stall gave a pinned snapshot 72000

**Found by** an independent, model-run test of the storage nodes.

**Symptom.** After one copy had been rebuilt, a read at a pinned snapshot got 72000 while the other five nodes paused for 0.8 s.

**Cause.** `PageReader` took one copy's `OutOfRange` as final, which was right only while all copies dropped the same versions.

**Fix.** It is final once all full voters have replied so, or once half have and the others have had 3 s to answer. Until then the read is retried.
Waiting for every voter would turn each 72000 during a site outage into a timeout. So a false 72000 remains possible if every copy that has the
page is down for over 3 s, while half of the copies lack it.

**Test.** `tests/cases/storage/short_stall_expires_pinned_snapshot.py`.

**Cost.** While a full voter is down, a true 72000 takes 3 s.
