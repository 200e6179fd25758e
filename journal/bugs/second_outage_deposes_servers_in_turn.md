# Servers deposed each other while commits waited for a site to catch up

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** A second site failed while the first was catching up. The writer was deposed five times, and 30 of 38 reads
failed.

**Cause.** After 6 s without a commit the writer reports that it is blocked. Each replica counted every copy that
answered, whatever its SCL, and concluded that it could commit.

**Fix.** `CheckWriteQuorums` surveys twice. The first survey gives each segment's last chunk at or below VDL, and in the
second a commit quorum must have reached it. The second also asks the copies to fetch up to that chunk: a copy that the
writer cannot reach has no hole to notice, and would otherwise delay a necessary switchover. An operator's switchover
from a writer that commits uses the same check.

**Why no commit is at risk.** The check only withholds a switchover. A claim after the writer's failure still needs only
trusted read quorums.

**Not done.** Comparing with the highest SCL would keep a writer whose pending tail reached few copies, which must be
replaced. Page transfers still do not count as a recovery's progress: a recovery that reports no progress now yields
only to a server that could commit.

**Tests.** `FailoverProgressTest.WriterThatWaitsForLaggingSiteKeepsItsRole` and
`SuccessorThatReachesOnlyLaggingQuorumRefusesSwitchover`. Both failed before the fix.

**Cost.** One more round trip in each check, and twice the status requests while a writer is blocked. A blocked writer
is not replaced until a quorum has caught up, even if it reaches no node itself.
