# An edit of the cluster file changed its owner

**Found by** an independent, model-run test of the checks in `init` and `status`.

**Symptom.** After `node add` as root, the owner of a `cluster.toml` with mode 0600 could not read it.

**Cause.** The replacement file got the mode, but not the owner or group.

**Fix.** It gets both before it is renamed.

**Test.** The script of this name, which failed before.

**Cost.** A user other than root cannot assign another owner, and keeps at most the group. Generated files still belong
to the user who runs the command.
