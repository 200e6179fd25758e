# `hexad init` failed on the credentials that it would replace

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** Without the controllers' directories, `init` failed on a truncated `admin/credentials.pem`.

**Cause.** The new check of an unknown layout connected to etcd first.

**Fix.** That check is skipped without usable credentials.

**Test.** The script of this name, which failed before.
