# Running etcd: identities and startup

## Problem

A site can come back with empty disks, etcd members included. etcd derives a founding member's id from its peer URL and
the cluster token, so starting an empty member with its original flags gives it its old id without its old votes and log.
That breaks Raft's assumption, and every fence in Hexad rests on etcd's compare-and-swap.

## Options

| Option | Result |
|---|---|
| Always start with `--initial-cluster-state=new`, and rely on etcd's "already bootstrapped" check | Rejected without a trial: the check needs a reachable peer, and a site that restarts while it is cut off has none |
| An operator passes a flag at the first start | Rejected: a systemd unit would keep the flag |
| `hexad init` writes a one-time `bootstrap` file, and `hexad etcd` deletes it before it starts etcd. An empty member without it waits for a majority, removes its old id and adds a new one | Chosen. The same code runs under systemd and in `hexad local` |

`--strict-reconfig-check` is off, because that check refuses to add a member while any other is down, which is the state
of a wiped site. Replacing a member that has no data changes neither the number of live members nor the majority.
`hexad member replace`, which may remove a live member, counts the healthy members itself.

What remains: a copy of the `bootstrap` file on the administration machine could be deployed again. The runbook deletes
it, `member replace` deletes it, and etcd's own check still applies. A member restored from a backup was not detected;
`etcd_members.md` has the rules that followed.

## Startup time

The first `hexad local up` took 9.3 s, of which 8.4 s passed before etcd answered. A founding member asks its peers, one
after another, whether it is already a member. Nine members started together have all opened their peer ports but serve
none of them yet, so each waits about a second for each of the other eight. Starting one member first, and the rest once
it serves, took 1.5 s (one run each, 32 shared cores).

## Members that rejoin together

The promise check wiped a site's three members and started them at once. They either waited for each other for good,
in etcd's version request, which has no timeout, or one exited because another had changed the member list.

A lock in etcd, held until its holder has started, fixed three attempts of four. In the fourth, the joiner fetched the
member list from a peer that had not applied the change, started under its *removed* identity, and exited. A
linearizable read through every member before starting fixed that: eight attempts of eight rejoined, in 4 to 5 s.
