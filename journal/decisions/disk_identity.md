# A disk's identity, and when data may be erased

## Problem

Release 0.1.0 treated the incarnation in etcd as the truth, and replaced it before any check. Three reversible mistakes
each destroyed a volume without a lost byte:

| Mistake | Result on 0.1.0 |
|---|---|
| Two sites start once on empty directories | The 8 real disks are refused for good, and the message advises erasing them. 0 of 500 rows are readable |
| A second process starts with a live node's name | The healthy node is displaced, and erases its disk at its next start |
| One start on an older backup of etcd | Nodes delete every copy that the backup does not name |

## Decision 1: lost is a state, not a verdict

An intact disk registers its own incarnation again, whatever etcd has registered since. This needed no new safety
argument: the disk returns unverified, or verified by its marker, and takes the fence from etcd as after any restart. A quorum that
counted it as lost only spent a fault that had not happened. The same rule answers what happens to a disk that an operator
declared lost and that returns after all. Refusing it was the alternative, and makes one mistyped site name permanent.

The displaced disk's WAL position moves to a key of its own, or its return would skip the rollback check.

**Wrong guess: that this is enough.** A simulator test of it failed. While the empty directories were registered, the
controller served a pending request for growth, and created two segments on them. When the real disks returned, those segments
had four lost copies, and no writer could open. Now the controller changes nothing while any segment's remaining copies are
no read quorum. Freezing only growth was considered: repair would still move up to three copies of the other segments to
directories that are about to vanish.

A missing mount that leaves every segment a read quorum is indistinguishable from a replaced disk. Its directory gets real
copies, which are lost in turn when the mount returns.

## Decision 2: a damaged directory is renamed, not erased

| Option | Why not |
|---|---|
| Erase it if a read quorum of other disks is registered (0.1.0) | Registered is not the same as intact, or even running |
| Erase it once a read quorum has answered | The other disks can still fail before the copy is rebuilt |
| Refuse to start until its copies are replaced | With two nodes in a site, the replacement must go to this node |
| **Rename its files, and delete each when its copy has left the membership** | Chosen |

The cost is space: a node holds a copy's old page files until the new copy votes. A page file's name has its copy's id, so this
works with an unreadable manifest. Recovery used to delete unlisted page files and trailing WAL files before it knew that the directory
was sound. It now does so afterwards.

## Decision 3: a history of terms, not a revision

The plan was for a node to store the newest revision that it has acted on. That fails both ways.

- The lease and the controller write several times a second, so a restored etcd overtakes any stored revision by itself.
- A node that merely started on the old etcd would store its revision, and might then refuse the current one.

| Option | Why not |
|---|---|
| Each copy stores its membership epoch | A controller on the old etcd raises epochs too. It says nothing about a deleted copy |
| A node writes to etcd before it acts | Hundreds of writes for each change, which snapshots from the controller exist to avoid |
| The first node to notice marks the whole etcd as unusable | It misses an etcd that overtakes while the nodes are down, and one stray disk would stop every process |
| **Terms with random ids, like PostgreSQL's timelines** | Chosen. One key of about 1 KiB at most, written only with membership changes |

A restore fails the controller's next compare-and-swap, which ends its term at the backup's last change. No later revision
repairs that. Epochs are compared separately, by their cuts.

**Wrong guess: that refusing nodes are enough.** With the nodes still running, a restarted server recovered on the old etcd, and fenced
them with epochs that the current etcd lacked. After the current etcd was put back, no commit succeeded in 30 s. Likewise a node
that acts on the old etcd's changes would refuse the current one. So nothing may act on an old etcd at all: a node reports it in its record, which stops
controllers and claims, and a server compares the nodes' positions with the history before it claims. Each node also picks up the
newest position every 5 to 10 s, which costs 600 nodes about 80 small reads a second (calculated). `hexad node declare-lost` lifts a report.

With real processes, a start on a backup from before six copies moved, and on one from before the volume grew, now deletes no copy, and all
2,000 and 14,000 rows are there afterwards. A cluster that the 0.1.0 binary had locked out opened with 500 of 500 rows.

## Decision 4: unproven disks are chosen last

Seed 2211659 of 100,204: seven nodes ran on empty directories, stopped, and returned one by one. The volume grew while two
were still stopped, and registered with the temporary directories. Three new segments took those two, because a site with two
nodes has no choice, and because a node that has just lost its copies is the least loaded. The copies were lost when the real
directories started, which should have ended the fault. One old site then left a segment without a read quorum.

| Option | Verdict |
|---|---|
| Create no segment on a node that is down | The volume could not grow with a site down |
| Leave the copy's disk open, and have the controller bind it when the node returns | Exact, but a returning site would need a controller to count again, and a copy would have a fourth state in every quorum |
| Rank such disks last, and give a forced copy the disk of the node's lost voters | Chosen. The copy is then lost exactly when the node's other copies are, so growth adds no fault |

Learners and log-only voters never went to nodes that are down. They did prefer a running node on an empty directory, and now
avoid it too. The cost: after a real wipe in a site with spare nodes, the copies are rebuilt on those, and rebalancing moves
some back.

## Decision 5: a copy that is rebuilt on its own node keeps its files

A node serves one copy of a segment, so the controller marks a failed voter lost to free its node. The node then deleted it at
once, on the proof that the others are a trusted read quorum. That leaves a commit on as little as one disk, after what may have
been a passing read error. Now the files and their WAL stay until the voter has left the membership.

They cannot return by themselves: that would need two copies of a segment on one node. And they yield when the node is
low on space, because the rebuild would otherwise never finish, and with a site down no write would either.

## Limits

- A backup that lacks no membership change and no epoch is accepted. Once a writer has recovered on it, it is the current etcd.
- A directory of format version 1 has no position until its first start, and a damaged manifest has none. An old etcd at
  that very start is noticed only by its epoch, or by other nodes.
- A position older than the 64 retained terms is accepted.
- A paused process cannot be told from a dead one, so a second process displaces it. It registers again when it resumes,
  unless the second one is still running.
