# Commands from two copies of `admin/` can end etcd's majority

**Found by** an independent, model-run test of [the commands' lock](bug_concurrent_member_replace_stops_etcd.md).

**Symptom.** Two `member replace` commands on three members both succeeded, and etcd had no majority.

**Cause.** The lock is on each copy of the directory.

**Fix.** None was tried. It needs a lock in etcd.

**Test.** The script of this name, which is expected to fail.
