# Status promised a writer within seconds while claims were delayed

**Found by.** An independent, model-run test of the core, on the unchanged programs of 0.2.0.

**Symptom.** After 290 switchovers the writer was killed. No server took over for 15 s, and the first line of `hexad
status` said that one would within seconds.

**Cause.** Each switchover counted as a short term, although it is no crash and is never delayed. Only the servers' logs
named the delay.

**Fix.** A term that begins with a switchover is not counted. A server reports its remaining delay, and the status names
the shortest one with its cause.

**Tests.** `ClaimDelayTest.SwitchoverIsNotCounted` and `StatusWaitTest.ShortestClaimDelayOfRunningServersIsNamed`. Both
fail with the old behaviour put back. They replace the script, which took minutes.

**Cost.** One more field in `ServerStatus`.
