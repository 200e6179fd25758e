# The target of an abandoned move became the writer while the listed server ran 0.2.0

**Found by** an independent, model-run test of the fix for [abandoned moves](abandoned_move_stops_listed_processes.md).

**Symptom.** The target booted while the servers were down, and became a writer that clients did not find.

**Cause.** An unlisted process stops only if another host is current, and release 0.2.0 never registers its host.

**Fix.** When `init` records a reverted move and no host is current, it makes the listed host current if that host's process replies.

**Still open.** If that process is down, no host becomes current. The cluster file may be outdated, and the unlisted host may be the real
one, running 0.2.0. It must not be stopped at its upgrade.

**Tests.** `HostRecordTest.RunningHost*`. A script with a binary of 0.2.0, which CI lacks, failed before and passes.
`operator/abandoned_target_of_unregistered_host_runs` is expected to fail.

**Cost.** `init` waits up to 3 s for a silent process. If a former host and its successor both run 0.2.0, an `init` with a cluster file that
lists the former host gives it the name. After its upgrade, the successor then needs a new `credentials.pem`.
