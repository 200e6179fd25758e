# `hexad verify` blamed a healthy node after its connection was dropped silently

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a firewall had lost its state, the command waited 30 s and failed, although every node accepted connections.

**Cause.** `RpcClient` replaces a silent connection only when a call expires, and the verifier gave its first call the whole timeout.

**Fix.** The first call of a request expires after 10 s. The retries then have the full 30 s, so a slow node passes as before.

**Test.** `operator/verify_fails_after_dropped_connections` fails without the fix.

**Cost.** A node that never replies fails the command after 40 s instead of 30 s. A request that takes over 10 s is sent twice.
