# One slow source delayed every repair

**Found by** an independent, model-run test of the core.

**Symptom.** With one node limited to 1 Mbit/s, repairing segments of 7 MB took 48 s. With that node paused, it took 3 s.

**Cause.** A transfer waited for each stripe for as long as its bytes arrived, and chunks came from the first peer that had them.

**Fix.** A stripe that takes 16 times as long as another source's is fetched again from the others. That peer, or one whose chunks take over
3 s, is asked last for 30 s. The comparison is relative, so a slow link of the receiver abandons nothing. No commit is at risk: the base
still rises only with every stripe.

**Tests.** `SlowLinkTest.PageTransferLeavesASlowSource`, and the script of this name, which always failed before.

**Cost.** An abandoned reply still crosses its link.

## A new copy fetches the log instead

**Found by** ten runs of the script with its [original limit](loosened_checks.md) of 10 s.

**Symptom.** One repair had not ended after 45 s. Two transfers had taken 1.03 s, and six copies never logged one.

**Cause.** A new copy that waited 1 s for a transfer slot fetched the whole log instead, from the first peer that had answered. A request for chunks
is never abandoned. That this peer was the slow one is inferred: the run kept no further logs, and the stall did not recur.

**Attempt.** Such a copy ended its round and waited for a slot again. 24 of 25 repairs then took 3.4 to 8.6 s. But an independent, model-run test, with
one site down, another sending 40 Mbit/s and 144 small segments, saw commits stop for 27 s instead of 4 s: every copy took a transfer, two at a time, and
each was too short to mark a peer as slow. A stop of commits is worse than a late repair, so the change was undone.

**Fix.** The attempt again, with two changes. A copy of one stripe still takes the log. And a source that was 16 times as slow as another over a whole transfer
is marked as slow, however short that was. The case of 144 segments was not run again.

**Tests.** `TransferSlotTest.NewCopyWaitsForSlotInsteadOfFetchingLog`. The script shows the delay only in a race.
