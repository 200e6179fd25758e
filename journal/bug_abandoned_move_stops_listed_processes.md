# The target of an abandoned move stops the listed process

**Found by** an independent, model-run test of the fix for [former hosts](bug_former_host_of_server_becomes_writer.md).

**Symptom.** Directories were copied to new hosts, and the cluster file was reverted. When those hosts booted, the listed server and
controller exited, and again at each start.

**Cause.** The newer certificate becomes current, and `hexad init` tells etcd nothing. The fix for former hosts introduced this.

**Fix.** None. That fix stays, as its bug needs only a lost site's return, and takes the database away from its clients. Copying the current
`credentials.pem` to the listed host is the documented way back.

**Test.** The script of this name, which is expected to fail.
