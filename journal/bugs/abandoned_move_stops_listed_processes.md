# The target of an abandoned move stopped the listed process

**Found by** an independent, model-run test of the fix for [former hosts](former_host_of_server_becomes_writer.md).

**Symptom.** Directories were copied to new hosts, and the cluster file was reverted. When those hosts booted, the listed server and
controller exited, and again at each start.

**Cause.** The newer certificate became current, and `hexad init` told etcd nothing. The fix for former hosts introduced this.

**Fix.** If a name's [superseded certificates](unstarted_former_host_becomes_writer.md) show that it is assigned to an earlier host
again, `init` writes those of the other hosts to the record as unlisted. An unlisted process never becomes current, and stops if another
host is. The list never stops the current host, even if it comes from an outdated cluster file, and the next `init` overwrites the list.

**Still open.** If etcd does not answer within 3 s, `init` warns and succeeds, as etcd may need the new files to start. Until `init` is
repeated or the new `credentials.pem` is copied, no process can tell the target's start from a move.

**Tests.** The script of this name, which failed before, `outdated_or_offline_init_keeps_listed_process` and `HostRecordTest`.
`move_reverted_without_etcd_stops_listed_process` is expected to fail.

**Cost.** After a reverted move, each `init` reads that name's record, and takes 3 s longer without etcd.
