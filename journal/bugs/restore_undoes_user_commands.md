# The end of a restore undid `hexad user password`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A password that was changed during a restore was replaced by the backup's when the volume opened.

**Cause.** The users of a restore are written with the volume, and the commands worked before that.

**Fix.** The commands are refused from the start of a restore or a rebuild until the volume exists. Refusing them in every etcd without a volume
was tried first, and broke scripts that create a user in a new cluster.

**Test.** `backup/restore_undoes_user_commands`, and `UsersAreUnavailableWithoutVolume`.

**Cost.** None.
