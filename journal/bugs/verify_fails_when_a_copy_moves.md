# `hexad verify` hung for 30 s and failed when a copy moved

**Found by** an independent, model-run test of repair, and by CI, where `test_old_disks.py` failed on a loaded machine.

**Symptom.** "cannot read segment 1 on storage-a2: copy ... is absent", with every node up and six ready voters.

**Cause.** The verifier read the route once for each range of pages, and repeated a request for a deleted copy until its timeout.

**Fix.** The retries end as soon as the writer's route no longer has that copy as a full voter, and the range is compared again on the
new route. A copy that is still a voter is never skipped, and a difference is never retried. If the new copy's pages are newer
than the snapshot, the snapshot is renewed as after an expiry. The check of a node's files follows the routes in the same way.

**Test.** `test_verify.py::test_verification_follows_a_copy_that_is_replaced`, which failed on 6d5c0c9. In 200 simulator seeds the new
path ran 60 times.

**Cost.** None found. As before, a copy that joins during a run is compared only from the range that the run has reached.
