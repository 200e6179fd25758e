# Hedged reads of a slow etcd caused a storm of TLS handshakes

**Found by** a profile of storage nodes on a busy machine ([idle costs](../decisions/idle_costs.md)).

**Symptom.** While etcd was starved of CPU and answered in seconds, handshakes with its members were half of the nodes' CPU, which starved etcd further.

**Cause.** A read was hedged after 250 ms, although every member was equally slow, so a node's periodic read became four. Each attempt ended at the
caller's deadline of 2 s, and an HTTP/1.1 connection with an unanswered request cannot be used again. So every attempt needed a handshake.

**Fix.** A read's attempts continue for `request_timeout`, and so return their connections. If its first attempt was also its fastest, the next read is
hedged only after twice that latency. That read consumes the estimate, so a member that falls silent after an overload delays or fails one read.
A fixed, longer delay would have left too few attempts within the deadline whenever a site is silent. Writes are unchanged.

**Test.** `EtcdGatewayTest.OverloadedEtcdGetsNoHedgesOrHandshakes`. With members that answer in 3 s, 20 reads took 80 requests and 80 connections, and now take 20 and none.

**That fix probably caused another storm.** On separate machines with 600 nodes, and a second cluster starting on them, etcd was not founded in six minutes. Each member accepted 1,100 connections
a second and held 2,000, and its one handshake thread was busy, so the members' own surveys got no answer within their 2 s. It was founded as soon as the nodes had stopped. An attempt's *handshake* also
outlasted the deadline, so a node's next read added a connection while the member could skip none of the earlier ones. A handshake now ends at the deadline, as before the fix.
`ReadStopsConnectingAtItsDeadline` fails without that.
On the same machines, two more such starts had a writer after 56 and 45 s. A cluster that started alone on faster ones took 10 to 15 s.

**Three searches for each node.** A starting node's registration, its poll of the revocations and its poll of the members' records each tried every member, on connections of their own.
The two polls now wait for the first reply, and the registration's timeout doubles up to 8 s, so that a long queue of handshakes is not abandoned for good. With 60 nodes and four of nine
members running, on a busy machine, those members held 297 connections instead of 772, and their supervisors took 0.13 cores instead of 0.24. On separate machines, one start of 600 then had a writer after 19 s, against 22 and 23 s in two
without that change, each on other machines. etcd answered only after about 17 s; what takes that time was not profiled.
