# After a restore of etcd, the target of an abandoned move stops the listed server

**Found by** an independent, model-run test of the fix for [abandoned moves](abandoned_move_stops_listed_processes.md).

**Symptom.** etcd is restored from a backup that precedes the reverting `init`. The target boots, and the listed server, which lacks its new
`credentials.pem`, exits with status 0. No commit is at risk.

**Cause.** Only etcd and that file record the reversion. No process has acted on the record, so none detects its loss.

**Fix.** Open, and not attempted. Repeat `init` after a restore, or copy the file. A process could rewrite the list that it last read, but it
loses that list at a restart, and an outdated one would block a listed successor.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
