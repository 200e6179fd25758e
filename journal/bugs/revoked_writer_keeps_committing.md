# A revoked certificate kept its open connections, and proxies accepted it

**Found by** an independent, model-run test of the operator's tools. It covers `revoked_replica_keeps_receiving_redo` and
`proxy_trusts_revoked_server` too.

**How it showed.** 7 s after `certificates revoke`, a revoked writer still committed, a revoked replica still received redo, and a
new proxy opened sessions on a revoked replica.

**Cause.** A stream was authorized only when it opened, the connecting side never checked, and a proxy had no list.

**Fix.** The TLS stream compares the list's version at each read and write, and fails once its peer is revoked. That holds for every
connection that a process opens, and for every stream that it serves. A closing fiber for each stream was not built, because a stream
can move between loops and only its own may close it. Servers send the list with their role, and a proxy takes the union. The list is
read every 4 s instead of 5 s, so that proxies too have it within the documented 5 s.

To the protocol, a refused connection is a partition, on which no safety depends. A revoked writer loses its write quorum and its
replicas, and one of them takes over.

**Test.** `AuthorizationTest.RevocationEndsOpenStreamsAtEitherEnd`, and the three scripts in `tests/cases/operator`, which failed on 0.2.0.

**Cost.** One atomic load for each read and write, a quarter more reads of the list, and a new field in `ServerRole`, which 0.2.0
ignores. Revoking a running process now interrupts it until it has its new certificate. A proxy that has just started trusts a revoked
server until the first reply of another one.

etcd's peer port is the subject of [bugs/revoked_member_keeps_voting.md](revoked_member_keeps_voting.md).
