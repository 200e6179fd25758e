# Two failing rejoins made `hexad member replace` time out

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** The command failed after 45 s with seven healthy members.

**Cause.** Since [the fix for one such member](failing_rejoin_blocks_member_replace.md), failing members take the
lock from each other every 30 s, which restarted the command's own 30 s.

**Fix.** A command that has waited for 30 s preempts a member that has held the lock for 15 s, the ordinary timeout of
the lock, and so before any other member does. Its own timeout is 60 s.

**Test.** The script of this name, which failed before.

**Cost.** A member has 15 s, not 30 s, against a command that has already waited. Members still take the lock in no
order.
