# Membership change and repair

The controller must replace, add and move copies without stopping writes, survive its own failure at any step, and
change all 4,000 segments of a 600-node cluster well within a minute of losing a site. `docs/protocol.md` has the five
steps. This entry has the decisions around them.

All figures are from one 32-core machine with one disk, which other builds and tests were loading at the time. Each is
a single run unless it says otherwise.

## One chain of updates instead of a lease

Options for keeping two controllers from damaging each other:

| Option | Assessment |
|---|---|
| An etcd lease | Rejected without building it: it depends on timing, and a paused holder still sends its update |
| A term key, plus a comparison per membership | Safe, but a transaction that timed out may apply later, between any two others, and every reader needs per-key revisions |
| Every update compares and rewrites one key | Chosen |

With one key, updates form a chain, and each applies only to the exact state that it was planned on. A late transaction
either fails or makes the next one fail, after which the controller reads etcd again. The heartbeat is an empty update.
The cost is one transaction in flight, which batches of 256 memberships absorb.

The planner keeps no record of intentions. It compares each membership with what it should be, so resuming after a
takeover is the ordinary path. The one intention that cannot be derived, "move this healthy copy", is stored in the
membership as `retiring_copy_ids`.

## Polling etcd

Servers and controllers read the volume ten times a second. etcd applies `min_mod_revision` after loading the whole
range, so an empty result is not a cheap one. With nine members and 4,000 segments:

| Read, when nothing has changed | Median |
|---|---|
| The segments' prefix, filtered by revision | 11.1 ms |
| 126 change markers (one per 32 segments, one for the nodes), with the volume, the lease and the format | 3.7 ms |

The gain is three times, which is less than the 30 times that the key counts suggested. What the remaining time goes to
was not measured. A ring of change records was considered and not built: it needs a sequence number that survives
transactions with an unknown outcome.

A node's view uses an index of its segments and one point read for each. Copying each membership into every member's
index would make that a single read, but would write eleven values per change instead of one.

## Hedged writes to etcd

A write that a member forwards to an unreachable leader hangs for seconds, so the client sends it to further members.
That is safe only if the transaction writes a key that it compares. Other writes are sent once, to a member that has
just replied. A failed comparison after a second send is reported as an unknown outcome, not as a conflict.

Cutting off the writer's site with nftables, three times in a row under load, paused commits for 3.5, 4.2 and 2.2 s as
the client saw it, the 2 s lease wait included. One of the three cuts also took etcd's leader.

## Step 3 takes the lowest target

Any read quorum gives a valid target, so the controller takes the one whose highest SCL is lowest, and keeps the minimum
over time. That removes the need for "go back to step 3": if the only holder of the target dies, the next read quorum
yields a lower one. A new volume epoch discards the target.

After every update the writer is asked to read etcd before the nodes are, because it cannot count acknowledgements
under a membership that it has not seen. The opposite order was not measured. Replacing all six copies of a segment in
turn, at 20,000 row changes/s, took 0.3 s each, with no failed commit and a longest pause of 31 ms.

## Log-only voters compete with repair for nodes

The first plan was that step 4 always counts full copies only, and that a repair simply evicts a log-only voter when it
needs the node. Working through the default cluster showed a deadlock. With site c down, b3 and b4 hold log-only voters.
If b2 dies, its replacement needs b3; freeing b3 is a membership change; and step 4 of that change needs four full
copies, of which three are left.

| Option | Assessment |
|---|---|
| Always leave one node per site free | Only 3+3 voters at four nodes per site, and stuck again if the free node is down too |
| Delete the log-only copy but keep it as a voter | It and b2 then form a write quorum with site c, so no read quorum is left |
| Turn the log-only copy into a full one in place | Needs a new state in the storage node; not built |
| Let the remaining log-only voters count, in a change that only removes log-only voters | Chosen |

The exception is safe because such a change leaves the full copies as they are, and each remaining log-only voter holds
everything that a write quorum of them lacks. It needs a second log-only voter in the site, so a site's only spare node
never gets one: three nodes per site means no log-only voters at all.

With real processes, site c cut off and one more node wiped, commits resumed after 2.3 s.

A cost that remains: with 4+4+2 voters and the third site down, a read quorum is seven of the eight survivors. A site
plus one node is tolerated, as P1 requires. With a site plus two nodes down, a segment that has voters on both can
neither be recovered nor change its membership until one of them, or the site, returns.

`extra_voters_are_log_only = false` builds full copies instead. They also survive further disk losses, but copy the
whole volume twice or four times during the outage. This entry has no measurement of that at scale.

## What the simulator found

- A failed copy with no spare node was removed first and rebuilt afterwards. With a site down the removal has no quorum,
  so writes never resumed. It now stays a voter under an incarnation that no node has, and is rebuilt on the same node.
- A lost voter could stay beside a new voter on the same node, whose failure then cost its site both votes.

## When a copy is replaced

| The copy | Replaced after |
|---|---|
| Lost with its disk, or corrupt | No delay |
| Its node refuses connections, five copies are live | 10 s |
| Its node is silent, and five copies are live or extra voters cover its site | 30 s, because stalls last up to 20 s |
| Its node is down otherwise | One polling period, which tells a dead node from a dead site |
| Its whole site is down | Never |
| Its site is returning, or the controller has just started | 10 s after the site's latest node arrived |

Without the last rule, the first node of a returning site would be assigned the copies of all the others.

## At 600 nodes and 4,000 segments

Three controllers, nine etcd members with TLS and four polling readers, all real. The 600 storage nodes were stand-ins
in the same process, which read their views from etcd and report every copy as complete, so these figures cover the
controller and etcd only. A site was stopped, its etcd members included.

| Phase | Time | etcd CPU, all members | Volume read, median and p99 |
|---|---|---|---|
| Idle, with 600 WAL positions saved per second | | 1.4 cores | 3.7 and 8 ms |
| Site stopped until 16,000 log-only voters were in place, 7 s of detection and delay included | 23.4 s | 113 s | 4.6 and 173 ms |
| Site resumed until they were removed, the 10 s delay included | 14.4 s | 77 s | 4.6 and 147 ms |

The nodes read 4,634 views in the first change, about four per node and step. That is the first thing to reduce if the
change must be faster.
