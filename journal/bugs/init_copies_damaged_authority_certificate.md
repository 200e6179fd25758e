# `hexad init` copied a damaged `ca.crt` or an empty password

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** Every intact copy was overwritten, and a redeployed process did not start.

**Cause.** The files were copied without a check.

**Fix.** Before it writes, `init` verifies the signature of `ca.crt`, compares it with the intact copies, and refuses
empty passwords. A new certificate is verified before it is saved, which detects a damaged `ca.key`.

**Test.** The script of this name, which failed before, `DoesNotCopyDamagedSecrets` and
`DamagedAuthorityKeyReplacesNoCredentials`.

**Cost.** None. A shortened password still counts as one that the operator has chosen.
