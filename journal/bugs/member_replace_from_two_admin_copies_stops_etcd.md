# Commands from two copies of `admin/` can end etcd's majority

**Found by** an independent, model-run test of [the commands' lock](concurrent_member_replace_stops_etcd.md).

**Symptom.** Two `member replace` commands on three members both succeeded, and etcd had no majority.

**Cause.** The lock is on each copy of the directory.

**Fix.** The command takes the join lock in etcd, checks the majority under it, and renews it before each removal.

**Test.** The script of this name, which failed before.

**Cost.** A failed command delays others by 15 s. etcd cannot make a removal conditional, so a pause of over 15 s just after a renewal can still race.
