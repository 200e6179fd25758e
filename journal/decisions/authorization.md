# What a certificate permits

## Problem

Any holder of a certificate was trusted fully. The key of any of 600 storage nodes could create a read-write SQL user, fence
the volume or rewrite memberships, and a removed node's key stayed valid for 825 days.

## etcd

| Option | Result |
|---|---|
| etcd's roles, by the certificate's common name | They do not work through the JSON gateway, which calls etcd with the *member's* certificate. With authentication on, 3.4 answers 400 to any client certificate that has a common name (`embed/serve.go`), and ignores the gateway's own (`auth/store.go`). The changelog of 3.7.6 fixes a bypass in which a request without an `Accept` header got the gateway's identity |
| etcd's roles, with passwords | It needs certificates without a name, a second secret for each process, and a bcrypt login by each of 600 nodes at a cold start. `node add` would need etcd to be up. Not built |
| A gRPC client, with roles by name | HTTP/2 and gRPC do not run on `Environment`, and roles cannot say "create but never change". Not built |
| The member's supervisor serves the port, and etcd listens on a private socket | Chosen. The supervisor exists anyway (`etcd_members.md`). There is no state to migrate, and no login |

The supervisor accepts only the fields that `EtcdClient` sends, and encodes the request anew, so a duplicate or
differently spelled field cannot mean one thing to it and another to etcd.

600 new connections to one member, each with five reads of 40 keys, 64 at a time, alternating on a loaded machine:

| | Seconds | CPU seconds |
|---|---|---|
| etcd serves TLS | 10.8, 11.1, 12.9 | 8.2, 9.9, 9.9 |
| Through the supervisor | 7.2, 8.0, 10.1 | 9.8, 9.7, 10.0, of which the supervisor has 3.7 |

The extra hop was expected to cost something. It is paid for by the TLS that etcd no longer does, also between its gateway and
itself. The elapsed time falls only because etcd had one thread here. The supervisor always has one. This has not run with 600 real nodes.

The peer port needed closing too, since it accepts Raft messages. Members' certificates have a further host name, which
`--peer-cert-allowed-hostname` requires. `--peer-cert-allowed-cn` would give all members one name.

## Relays

"A storage node cannot append" is false for a relay, which passes on the writer's stream over its own TLS connection.

| Option | Result |
|---|---|
| TLS from the writer to the destination, inside the relay's stream | It would stop a relay from altering appends. It brings back a handshake and a record for each node, which relays exist to avoid. Not built |
| The writer signs the relay's name, the destination and the epoch | Chosen: one signature for each stream, and nothing for each message |

## Revocation

A list in etcd, by name and time, so that a name can be used again. A certificate revocation list would have to be copied
to 600 hosts. Members read it every 0.5 s, and serve no other process before the first time. The others read it every 4 s.

## Older certificates

Those of 0.1.0 name no kind. Refusing them would turn a forgotten upgrade step into an outage. Every process file lists
all processes but the storage nodes, so the name gives the kind. Only etcd's peer port cannot check that, and stays open
while a member reports such a certificate.

## Keeping the tables complete

The simulator has no certificates, so it cannot find a missing permission. The integration harness fails any test in which
a process logs a refusal.
