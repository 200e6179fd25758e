# An interrupted `certificates revoke admin` could not be repeated

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** After SIGINT, the only admin certificate was revoked.

**Cause.** The new certificate was issued up to a second after the revocation.

**Fix.** The command waits for the next second, issues the new certificate, and only then saves the revocation.

**Test.** The script of this name, which failed before.

**Cost.** A failed revocation replaces the admin certificate too.
