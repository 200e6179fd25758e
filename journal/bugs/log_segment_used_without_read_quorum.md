# A recovery began to use a log segment that had no read quorum

**Found by** random seed 685 of commit c3981c0.

**Symptom.** While the log segment was not in use, the log nodes ran on empty directories, and the controller placed their copies there. When the real
directories returned, five voters were lost. A recovery reached the other four, and opened an epoch that used the log segment. Commits
worked, but no voter could be replaced, and the volume would never have opened again after that writer.

**Cause.** The recovery required a write quorum. Of nine voters, that is four, and a read quorum can need six.

**Fix.** It requires both. Unverified copies count, since the new writer verifies them; otherwise a reboot and a site outage would keep the log segment unused.

**Tests.** `LogRecoveryTest.FlagIsNotSetWithoutAReadQuorumOfLogNodes`.
