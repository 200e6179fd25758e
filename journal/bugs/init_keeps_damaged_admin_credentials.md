# `hexad init` failed on the credentials that it would replace

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** Without the controllers' directories, `init` failed on a truncated `admin/credentials.pem`. It also kept a file whose key was
truncated.

**Cause.** The check of an unknown layout connected to etcd first, and only a file's certificate was examined.

**Fix.** Unusable credentials are replaced before the check, and the key is parsed too. Skipping the check instead let an unsafe layout
pass.

**Test.** The script of this name, `operator/init_keeps_credentials_without_key` and
`operator/init_skips_layout_check_with_damaged_credentials`, which failed before.

**Cost.** None.
