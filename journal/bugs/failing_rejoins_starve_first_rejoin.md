# Three failing rejoins delayed a fourth member's by over a minute

**Found by** a review of [the fix for commands](two_failing_rejoins_block_member_replace.md).

**Symptom.** A rebooted etcd member could wait for the join lock without bound.

**Cause.** Every waiter preempted a failing holder after 30 s. The winner was arbitrary, and each change of holder restarted the others' time.

**Fix.** A failed rejoin leaves an unstarted identity with the member's peer URL. A waiter without one preempts after 20 s, so after a
command (15 s) and before a repeated attempt (30 s). It still waits for at least 30 s first. Nothing stored has changed.

**Test.** `JoinLock.FirstRejoinPrecedesRepeatedOnes`, which fails with 30 s for both.

**Cost.** A holder that renews the lock has 20 s, not 30 s, against a first attempt; one that does not renew it has always had 15 s.
Members whose rejoins have failed still retry in no order, including one whose fault has been corrected.
