# `member replace` removed a live voter before a dead one, and etcd lost its majority

**Found by.** An independent, model-run test of the fixes to the operator's tools. 0.2.0 has the bug too.

**Symptom.** Five of nine members were alive, and the cluster file dropped a live and a dead one. `member replace` removed
the live one first. Four of eight voters remained, so there was no failover until a lost disk returned.

**Cause.** The unlisted voters were sorted only if some of them stayed, and the replaced member's own identity always came
last. The precondition checks only the final majority.

**Fix.** `PlanRemovals` orders all removals, unhealthy voters first. The healthy voters' margin then rises and falls once, so the
first and the last majority imply every one between. If the probes show no healthy majority, as during an election, the
attempt changes nothing and is repeated.

**Test.** `test_shrinking_a_bare_majority_removes_dead_voters_first` in `test_etcd_maintenance.py`, which failed before.

**Cost.** One status request to each voter, if there are excess voters.

**Not changed.** On a local cluster the command kills the replaced member first. By reading, if that is one of a bare majority and the file has
fewer members than etcd, the command fails without a removal, and `hexad local start` restores the majority.
