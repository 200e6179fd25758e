# `hexad init` kept credentials that parsed but could not be used

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** With a damaged signature or key, `init` succeeded and every other command failed.

**Cause.** Only the kind and the host were checked.

**Fix.** The signature, the key pair and the expiry are checked too. A revoked certificate is still kept, as `init` does
not read revocations. `hexad status` names it and the remedy.

**Test.** The script of this name, which failed before, and `ReplacesExpiredCredentials`.

**Cost.** One signature check and one key check for each process.
