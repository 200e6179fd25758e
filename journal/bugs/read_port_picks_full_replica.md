# The read port kept choosing a replica that was at `max_connections`

**Found by** an independent, model-run test of the replicas.

**Symptom.** With the replica of the proxy's site full and two others idle, ten of ten logins got 53300.

**Cause.** The proxy ranked replicas by attachment, site and its own sessions only.

**Fix.** `ServerRole` has the new field `is_full`, and a change of it ends the proxies' waiting requests. A full replica ranks after the other attached ones. If all are full,
the client gets 53300 as before. A login within about 10 ms of a replica's filling up can still be refused.

**Test.** `ReadPort.AvoidsFullReplicasUntilAllAreFull`, which failed before.

**Cost.** One message field. An older server never sets it, and an older proxy ignores it.
