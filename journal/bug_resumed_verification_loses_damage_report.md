# `verify --resume` can print OK although the run had found a damaged page (open)

**Found by.** An independent, model-run test of the fixes to the operator's tools.

**Symptom.** The writer reaches a damaged page just after the command's interruption. The node repairs it, and the writer
changes. The resumption then passes. No data is lost, but only the node's log says that its disk needs a check.

**Cause.** The writer compares for up to 6 s after the last request. Reports from that time reach no checkpoint, and a node
reports a page only until it has repaired it.

**Fix.** None was tried. Pausing sooner only narrows the gap, as the writer can fail between a report and the next reply. Nodes would have
to keep their reports and repeat them, which changes their protocol. The manual states what a resumption keeps.

**Test.** `operator/resumed_verification_loses_damage_report`, which is expected to fail. Its control passes.
