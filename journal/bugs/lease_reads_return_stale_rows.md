# `lease_reads` returned stale rows

**Found by.** `tests/integration/test_leadership.py`, which stops the writer's clocks as a hypervisor does.

**Symptom.** With `lease_reads = true`, a suspended writer woke with a lease that its own clock called valid, and answered from
before its successor's commits.

**Fix.** No fix keeps the option's gain, so it is deleted. 9943ee9 is the last commit that has it. It gained a lone read of
about 35 µs instead of 500 µs, and two to three times the reads per second on 64 connections ([measurements](../decisions/leadership.md)).
It cost every failover 2 s.

**Test.** The cluster file's test of the error. The simulator now suspends writers in every seed; it had skipped those with the option.
