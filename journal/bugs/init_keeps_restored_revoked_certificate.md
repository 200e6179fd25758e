# `hexad init` kept a revoked certificate

**Found by** a review of [the checks in `init`](init_keeps_unverifiable_credentials.md).

**Symptom.** After a backup of the cluster directory was restored, `init` kept certificates that had since been revoked. The same applied
to the directory that `node remove` leaves, if its name was used again.

**Cause.** Only etcd records revocations, and `init` did not ask.

**Fix.** A repeated `init` reads them, and replaces the certificates that they cover. If etcd denies the request, it first replaces the
operator's certificate. It warns of each replacement.

**Test.** The script of this name, which failed before.

**Cost.** A repeated `init` waits 3 s if etcd does not answer. It cannot know of a revocation then, and keeps the certificate.
