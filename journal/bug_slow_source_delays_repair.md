# One slow source delayed every repair

**Found by** an independent, model-run test of the core.

**Symptom.** With one node limited to 1 Mbit/s, repairing segments of 7 MB took 48 s. With that node paused, it took 3 s.

**Cause.** A transfer waited for each stripe for as long as its bytes arrived, and chunks came from the first peer that had them.

**Fix.** A stripe that takes 16 times as long as another source's is fetched again from the others. That peer, or one whose chunks take over
3 s, is asked last for 30 s. The comparison is relative, so a slow link of the receiver abandons nothing. No commit is at risk: the base
still rises only with every stripe.

**Test.** The script of this name, which failed before.

**Cost.** An abandoned reply still crosses its link.

## A new copy fetched the log instead

**Found by** ten runs of the script with its [original limit](bug_loosened_checks.md) of 10 s.

**Symptom.** One repair had not ended after 45 s. Two transfers had taken 1.03 s, and six copies never logged one.

**Cause.** A new copy that waited 1 s for a transfer slot fetched the whole log instead, from the first peer that had answered. A request for chunks
is never abandoned. That this peer was the slow one is inferred: the run kept no further logs, and the stall did not recur.

**Fix.** Such a copy ends its round and waits for a slot again, as it does when no peer's log reaches back far enough. No commit is at risk: it
remains a learner until it has caught up.

**Test.** `SlowLinkTest.NewCopyWaitsForTransferSlotInsteadOfFetchingTheLog`, in which 6 of 8 copies fetched the log before.

**Cost.** While peers still have the whole log, a node builds only two copies at a time, as it does later.

**What remains.** The factor of 16 also multiplies a delay of the fast sources. With the fix, 24 of 25 repairs took 3.4 to 8.6 s at load averages above
100 on 32 cores. One took 13.8 s, at about 240. So `scripts/test` runs the script alone.
