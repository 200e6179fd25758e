# etcd members with old disks

## Problem

Every fence rests on etcd, and a storage node with an old disk gets its fence back from etcd. But a snapshot of a site
contains its three members too. A write that was committed on a1, a2 and site c exists only on a1 and a2 after the
restoration, and the other seven elect a leader without it. Raft cannot notice: it assumes that no member forgets.

The fault model: of nine members four are lost or old, at most three of them silently. Any member may be down or slow.

## Options

| Option | Result |
|---|---|
| Every rebooted member rejoins with a new identity | Safe, since Raft sees only a member that failed for good. It needs a leader, so a power loss everywhere never recovers. Chosen for when there is one |
| `--force-new-cluster` on the newest member, and eight rejoins | Not built. For a while one disk holds everything, the members must agree on the seed, and joins are serial, at 1 to 2 s each |
| Wait for eight of nine, and start the five newest logs first | The first design. **Unsafe**, for the two reasons below |
| The same, but voters count among the five, and terms are raised | Chosen |

**Verified members with old logs.** Four members that only crashed, and missed the write, vote at once. The five newest
logs then include a restored one, and these five can elect a leader before the one holder has started. The model finds
this (`IgnoringVotersWithOldLogsIsCaught`).

**Forgotten terms.** The one honest member that saw term 7 need not have one of the five newest logs. Then a second leader
is elected in term 7, and when the first returns, two entries have the same term and index.

## The rule, and why it holds

A member without a marker admits itself if it has the logs of `majority + s` members, where `s` is how many may still be
silently old, and if fewer than a majority of them vote already or wait with a newer log. There is no coordinator, and
nothing is stored: an admission ends with its supervisor, whose death kills etcd.

Take a committed entry. A log that is at least as new as a holder's holds it too, also if it is a restored one, since that
was once a valid Raft log. A leader without the entry needs five voters without it. Verified members that lack it are at
most four, since they never had it. So let P be the admitted member with the oldest log that lacks it.

- P's survey missed at most one member that is not lost. Say `j` (0 or 1) such members vote without the entry.
- Five stored the entry. Less the faults and a missing holder, the survey has at least `1 + j` holders.
- Each of them took a slot ahead of P, as did every other voter in the survey that lacks the entry. Fewer than five slots were taken.
- So the voters without the entry are at most `4 - (1 + j)`, plus `j`, plus P: four.

This uses only P's own survey, so members may decide at different times on different replies. It never uses a verified
member's log, which may change under it. Once the first leader commits, a majority holds every earlier entry.

The survey also has an honest member of every majority, and so every term that elected a leader. An admitted member
appends a hard state with that term plus 2^20 to its log, which is what Raft would do on a message with that term. The
margin covers elections that a missing candidate has begun with votes that are now forgotten. It does not cover the first
election of an earlier recovery, whose term is raised too; that needs two rollbacks during one paused election. Closing it
would take a round in which every member stores the intended term.

**The other four.** New identities for them would be safe, but take a membership change each. An admitted member reports
which runs it saw waiting. Those cannot have voted above its raised term, so once it has committed a write they are
ordinary lagging members. A member waits 1 s for the ninth reply, so that the ninth usually qualifies too.

**Other counts.** A replacement removes before it adds, because adding first raises the majority to six, which five live
members cannot reach. Eight members have the same majority as nine, but seven do not, so a replacement first fills any gap
that another has left. With an even count one gap already lowers the majority; that is why the rule asks for
`majority + s` logs and not just enough to meet every majority. A voter that the cluster file does not list raises the
majority above what the rule admits, so `hexad member replace` removes such voters.

`start_rule_model_test.cc` explores the production function for one to nine members, with stale replies, crashed supervisors
and, up to seven members, faults between decisions. It checks the counting argument, not Raft, and not membership changes.

## The marker

etcd writes its log without telling the supervisor, so a position cannot be saved before each acknowledgement, as a
storage node's is. The marker follows the log every 50 ms, and also names the file's inode and birth time. A directory that
is put back as a copy fails the second test, whatever its age, and one that is overwritten in place fails the first unless it
is under 50 ms old. A marker that is written only at a clean exit would be exact, but then a crash of five processes would wait for eight.

## Reading etcd's log

etcd serves no request before it has a leader, and cannot start without voting. So the supervisor parses the log itself,
and it has to stay alive beside etcd, to answer surveys. Declarations of loss travel the same way, and are kept only in memory
and only until there is a leader, so that one cannot shorten a later wait.

## Cost

`hexad local up` of 19 processes, in seconds, alternating with the previous build on a machine with a load average of 70:

| | Before | After |
|---|---|---|
| Creation | 1.8, 1.1, 1.5 | 2.4, 2.0, 3.0 |
| Restart | 3.0, 2.7, 3.0 | 2.4, 2.8, 3.0 |
| After a power loss everywhere | 2.9, 2.8, 3.0 | 3.2, 3.5, 4.0 |

In one such recovery the five started 0.2 s after the first supervisor, and the other four 0.5 s later.

## What failed

- `hexad local start` started empty members one at a time. But an empty member counts as lost only once it replies, so
  each waited out a 30 s timeout for the next. They now start together, and the join lock orders them.
- In the promise check a site's members rejoined in turn, and the third took the member list from the second, which was
  still replaying its log. etcd exited with "member count is unequal". A join now waits longer for such a peer, and is
  repeated if etcd exits before its first answer.
- etcd 3.4 does not remove its Unix socket after a kill, and refused to start again.
- The bootstrap file was deleted before etcd started, so nine failed first starts left nothing that could found a cluster.
  It is now deleted once the log has a state, and a founder first asks the others whether its identity has been used.
- At first a founder that reached no other member went ahead. A site that was deployed again in isolation then revived three
  identities with empty logs, and with four lagging members lost a committed user. A founder now waits for a majority of replies.
- etcd 3.7 was not available (conda-forge ends at 3.4.16), so a script stands in for it in the test. Every flag that it gets is
  in the help text of 3.5, except `--peer-skip-client-san-verification`, which 3.6 added. The upgrade guides for 3.6 and 3.7
  remove none of them. That says nothing about its WAL files or its gateway on a Unix socket, which remain untested.
