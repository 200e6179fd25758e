# A former host that etcd has no record of became the writer

**Found by** an independent, model-run test of the fix for [former hosts](former_host_of_server_becomes_writer.md).

**Symptom.** A host that never started, or whose certificate was renewed after its last run, became a writer that `hexad dsn` did not find.

**Cause.** Only a pair of host and issue time that the process itself had recorded counted as replaced.

**Fix.** Each new `credentials.pem` of a server, controller or node begins with a line for each of the last 100 certificates that it
supersedes. The successor records those of other hosts as replaced, in the write that makes it current. It also takes over from a
listed certificate with a later issue time, which covers a clock that was set back.

- A move needs no etcd at `hexad init`, and nothing stops before the successor has started.
- Only certificates that were issued before the successor's are named, so neither an outdated copy of the files nor an old etcd stops a later one.
- No commit is at risk: the only effect is that a process stops.

Rejected: stopping every older certificate, which stops the legitimate process after a clock was set back. Also rejected: stopping
every host but one that `init` records in etcd, which stops the successor of a move that was prepared without etcd.

**Tests.** The script of this name and `former_host_with_renewed_certificate_becomes_writer`, which failed before. `HostRecordTest` and
`ClusterDirectoryTest.CredentialsListSupersededCertificates`.

**Cost.** Text lines before the PEM blocks, which OpenSSL skips, and a larger host record. A host that is listed again needs its new
`credentials.pem`, even if it never started. The lines are lost with the file beside the cluster file; the runbook says what to do then.
`deleted_credentials_hide_former_host` shows that, and is expected to fail.
