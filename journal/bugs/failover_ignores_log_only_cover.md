# A successor ignored the log-only voters that cover a stalled node

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** With a site down and one full copy paused, the writer committed, but a switchover was refused. After a
crash the new writer refused writes for 26 s.

**Cause.** The successor's check required four answering full copies, unlike the writer's rule. And a new writer's
streams started in the state of a refused connection, which no timeout excuses.

**Fix.** Both use `CanAcceptWrites`, and a survey tells a timeout from a refusal. The lease carries each site's longest
silence, through claims and recoveries too. A new writer's streams start from that figure, and so does a successor's
check.

**Why no commit is at risk.** `IsCommitQuorum` is unchanged, and a silent copy acknowledges nothing. The figure affects
only when writes are refused (I12).

**Rejected.** Starting the 30 s anew in each term: once they had passed, a replica would take over and get 30 s more,
indefinitely. A figure for each node: a lost site would add hundreds of names to every renewal.

**Tests.** `FailoverProgressTest.SuccessorsCountStalledCopyThatLogOnlyVotersCover` and
`NewWriterDoesNotRestartExtendedSilenceTimeout`. Both failed before the fix.

**Cost.** About 25 bytes in the lease, in a new field that 0.2.0 ignores. After a writer of 0.2.0, or 30 s without a
writer, a silent node counts as unreachable at once, as before. A server that has just started cannot tell how old the
lease is, so it does not count the time before it first read it.
