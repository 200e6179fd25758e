# Concurrent commits exhausted the data nodes

**Found by** an independent, model-run test of the fix for `undistributed_redo_exhausts_data_nodes`.

**Symptom.** Twenty commits of 7 MiB at one instant filled nearly full disks, and even `TRUNCATE` was then refused.

**Cause.** Each passed the check of its size before any had been appended, or against a report that preceded the others.

**Fix.** The check counts the commits that it has admitted and that are not appended yet,
and all redo of the last half second. Counting only the former still failed.

**Test.** `outages/concurrent_commits_exhaust_data_nodes`.

**Cost.** While a node has under 8 GiB for redo, a commit of over a thousandth of that space takes a mutex.
