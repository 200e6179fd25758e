# `verify --resume` printed OK although the run had found a damaged page

**Found by.** An independent, model-run test of the fixes to the operator's tools.

**Symptom.** The writer reaches a damaged page just after the command's interruption. The node repairs it, and the writer
changes. The resumption then passes. No data is lost, but only the node's log says that its disk needs a check.

**Cause.** The writer compares for up to 6 s after the last request. Reports from that time reach no checkpoint, and a node
reports a page only until it has repaired it.

**Fix.** Each request to a node carries the run's id. The node keeps its first report to each of the last 64 runs that found damage,
and repeats it in the file check, which every resumption runs again. Pausing sooner would only have narrowed the gap, as the writer can
fail between a report and the next reply.

**Tests.** `operator/resumed_verification_loses_damage_report`, which failed before, and
`UnscrubbedFilesTest.FileCheckRepeatsDamageReportOnlyToTheSameVerification`.

**Cost.** A new request field, which release 0.2.0 ignores. The reports are in memory. One is still only in the log if, besides the
interruption and the change of writer, its node restarts or loses its last copy before the resumption.
`operator/restarted_node_loses_damage_report` shows that, and is expected to fail.
