# A paced materialization delayed a returning node

**Found by** an independent, model-run test of the storage nodes.

**Symptom.** A restarted node was still catching up after 120 s, and had transferred no page.

**Cause.** It restarted its job, paced at `min_pages_per_second`, and held the copy's `PageWriteLock` throughout. The transfer gave up whenever it found the
lock held. So did the repair of damaged pages.

**Fix.** Both now record that they wait. The job then runs unpaced, ends at its next commit, and does not restart until they have had the lock. After
a failed transfer, and on a node that is reclaiming space, the job runs unpaced to its end instead, so that repeated transfers cannot starve it.

**Test.** `tests/cases/storage/paced_job_delays_catch_up.py`.

**Cost.** A node writes up to four page files at full speed before a transfer or repair. Not timed.
