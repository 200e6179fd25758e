# A member whose rejoins failed kept the join lock

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** With one member's peer port in use, the replacement of another member failed after 45 s, and no other member rejoined.

**Cause.** Each attempt to rejoin renews the lock, so it never timed out.

**Fix.** A command or another member takes the lock from a member that has held it for 30 s without joining.

**Test.** The script of this name and `operator/failing_rejoin_blocks_other_rejoin`, which failed before.

**Cost.** A member that needs over 30 s to join can lose the lock.
