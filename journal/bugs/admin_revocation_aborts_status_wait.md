# `certificates revoke admin` ended a running `status --wait`

**Found by** an independent, model-run test of the checks in `init` and `status`.

**Symptom.** The command failed, and advised deleting a valid `admin/credentials.pem`.

**Cause.** It gave up at the first denial, which concerned a connection made with the previous certificate.

**Fix.** `ClusterClient` reports no denial while the file holds a certificate issued later than the one with which the
command started. This also covers commands that look for the writer.

**Test.** The script of this name, which failed before.

**Cost.** One file read for each denial. If the newer certificate is revoked from another directory during the same
command, that command runs to its timeout without naming the revocation.
