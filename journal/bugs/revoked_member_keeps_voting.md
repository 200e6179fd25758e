# An etcd member with a revoked certificate kept its vote

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** A member that started 6 s after its revocation formed a majority with one other member.

**Cause.** etcd serves its peer port itself, and checks only the authority and the kind of certificate.

**Fix.** `certificates revoke` of a member continues as `member replace`. etcd then refuses the removed identity for good, and a
new one is granted only through the supervisors' ports, which check revocations. To Raft the member has failed, so the start
rule's argument holds. The removal needs a healthy majority without the member. Otherwise the certificate is still revoked, and
the command fails and says that the member votes. That count now omits members that etcd no longer lists: a removed etcd reports
a leader until it exits, so a second removal in a row could have counted it.

**Tests.** `operator/revoked_member_keeps_voting`, `test_revoked_member_loses_its_identity` and
`test_revocations_in_a_row_keep_a_majority`. All failed before.

**Cost.** The member must start again with an empty data directory, and etcd tolerates one fault fewer until then.

**Not fixed: `operator/revoked_key_reaches_peer_port`.** The peer port still answers a client with the revoked key. etcd's
`--peer-crl-file` is checked only after the handshake of an incoming connection (`checkCRL` in its TLS listener), and lists serial
numbers, which Hexad has not recorded for renewed certificates. Serving the port through the supervisor would put that on the path
of every Raft message. Neither was built.
