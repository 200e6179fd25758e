# A member whose rejoins failed kept the lock from `member replace`

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** With one member's peer port in use, the replacement of another member failed after 45 s.

**Cause.** Commands had begun to take the join lock, which each attempt to rejoin renews.

**Fix.** A command takes the lock from a member that has held it for 30 s without joining.

**Test.** The script of this name, which failed before.
