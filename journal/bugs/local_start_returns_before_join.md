# `hexad local start` returned before an empty etcd member had joined

**Found by.** An independent, model-run test of the fixes to the operator's tools. A regression that was never released.

**Symptom.** `local wipe` and `local start` for each member in turn left etcd without data.

**Cause.** The command took an open metrics port for a join. The supervisor had since taken over that port, and opens it at its start.

**Fix.** The command waits until `GET /metrics` has the status code 200, which needs an answer from etcd itself. A local
`member replace` and `certificates revoke` use the same wait.

**Test.** `test_local_start_returns_after_an_empty_member_has_joined` in `test_etcd_maintenance.py`, which failed before.

**Cost.** The waits of 0.2.0 are back: up to 30 s for an empty member that cannot join, and 3 s for another.
