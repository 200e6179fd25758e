# `verify` hung on a paused writer, and forgot damage when it was resumed

**Found by.** Leads of an independent, model-run test of the operator's tools, then reproduced on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| With the writer paused, the command had not ended after 180 s | The request's timeout was ten minutes, and a paused process keeps its connections | After 15 s it asks for the server's role, and fails with the advice to resume unless that is still the writer |
| After an interruption and a switchover, `verify --resume` printed OK although the run had found a damaged page | The reports were only in the writer's memory, and the damage was gone by then | Each reply, and so the checkpoint, has the reports |

**Tests.** The last two of `test_verify.py`, which failed before.

**Cost.** A new field in `VerifyReply`, which 0.2.0 ignores. Damage that is found after the last reply before a failover, and is
repaired before the resumption, is only in the node's log.
