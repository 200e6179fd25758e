# Commands refused damaged secrets only after they had changed the cluster

**Found by** an independent, model-run test of the checks in `init` and `status`.

**Symptom.** With an empty `admin/password`, `member replace` removed the voter and then failed. `node remove` failed at
its last step, and with a damaged `ca.key`, `node add` failed after editing the cluster file.

**Cause.** The checks ran when the process directories were regenerated.

**Fix.** `member replace`, `node remove` and `node replace` call `CheckRequiredSecrets` first. It needs `ca.key` only if
a certificate must be issued. `node add` always checks that key.

**Test.** The script of this name, which failed before. So did `node_commands_check_secrets_after_changes`.
`DamagedAuthorityKeyReplacesNoCredentials` tests the checks.

**Cost.** The credentials of each process are verified again. `certificates revoke` of an etcd member still revokes
first; with a damaged secret it then reports that the member still votes.
