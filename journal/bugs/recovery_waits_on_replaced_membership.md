# A recovery waited for a quorum of a membership that repair had replaced

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** A site was catching up, a node died, and then the writer. Repair built a fourth current copy, but there was
no writer for another 52 s.

**Cause.** An attempt fixes its memberships, and counts no copy that has a newer one (I10). It gave up only when no copy
advanced, and every chunk that the lagging site fetched extended it.

**Fix.** `ReplicateTail` fails the attempt once the topology has a newer membership for a segment that it still waits
for. The next attempt reuses the chunks that were read.

**Why no commit is at risk.** It is an ordinary retry: the new attempt fixes its memberships first, and collects its own
fence replies (I6, I8).

**Tests.** `FailoverProgressTest.RecoveryOpensOnceRepairHasReplacedItsMembership`, which failed before the fix.

**Cost.** One more round of fences for each such change during a recovery.
