# `hexad verify` blamed a healthy node after its connection was dropped silently

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a firewall had lost its state, the command waited 30 s and failed, although every node accepted connections.

**Cause.** `RpcClient` replaces a silent connection only when a call expires, and the verifier gave its first call the whole timeout.

**Fix.** After 10 s without a reply, the verifier asks the node for its status, with a timeout of 10 s. If that expires too, the connection is replaced.

A first version let the request itself expire after 10 s. An independent, model-run test showed that a slow node then queued each repetition behind the
original, and failed a verification that had passed before. Another showed the same with a probe after 5 s, if that node also paused for 10 s.

**Tests.** `operator/verify_fails_after_dropped_connections` fails without the fix, and `operator/verify_fails_on_slow_disk` with the first version.

**Cost.** One status request for each request that takes over 10 s. After a dropped connection, the repetition has only the remaining 10 s.
