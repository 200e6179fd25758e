# `certificates revoke` of an etcd member refused an empty password after the revocation

**Found by** a review of [the same fault in other commands](member_replace_checks_secrets_after_removal.md), as a lead.

**Symptom.** With an empty `admin/password`, the command revoked the certificate, and then failed: the member still voted. The error said so.

**Cause.** The secrets were checked only before the voter's removal.

**Fix.** For a listed etcd member, they are also checked before the revocation.

**Test.** The script of this name, which failed before.

**Cost.** The password must be restored or written before such a revocation.

An independent, model-run test of this fix got the same result with an empty `ca.key`. The command now checks that key too, and the case covers both files.
For a process other than an etcd member it still revokes first, and the error then names the file.
