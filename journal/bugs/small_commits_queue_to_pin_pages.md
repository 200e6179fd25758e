# Small commits queued to pin their pages, and failed with 53200

**Found by** the large ledger on 600 machines at 94d9fb79: 70 million accounts, an 80 MiB cache of which inner nodes took 39 MB, and reads of 15 to 25 ms.

**Symptom.** With a site down, 2,048 connections fell from 225,000 row changes/s to between 65,000 and 90,000, and 733 commits failed with 53200 after 30 s.
The error's message was not recorded. The wait for the pinning mutex is the only one that gives a ten-row commit this error after 30 s while other commits proceed.

**Cause.** A commit whose pages have been evicted in eight attempts pins them. Only one commit could do so at a time, and it read its leaves one after another, first a cell and then the whole page.
So the mutex served a few commits each second, and the excess queued until `commit_timeout`, holding row locks and connections.

**Fix.** A commit of under 256 writes claims two frames for each write, and some for new pages, from a budget of an eighth of the cache. It then reads all its leaves at once.
If its claim is over a sixteenth of the cache or proves too small, it takes the mutex as before.

**Tests.** In `SmallCommitsPinTheirLeavesConcurrently`, 40 commits took 17.9 s of virtual time, and now take 6.7 s. That includes their eight failed attempts. The two parts of the fix were not measured apart.
Random slow reads alone made at most one of 200 commits pin: an evicted cell survives in a compact frame, so the test needs leaves with three written keys.

**Not measured.** The fix has not run on separate machines. The admission of loads (`LoadThrottle`) is unchanged, and about 450 sessions waited there, so the rate may still fall while reads are slow and the cache is this small.
On 5,000 connections with every site up, the rate rose from 56,000 to 221,000 within the run's six seconds, without errors. That start was not diagnosed.
Locally, with a 16 MiB cache and 3,000 connections on a busy machine, neither version failed a commit, so that run does not show the queue.
