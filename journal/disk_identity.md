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

## Limits

- A backup that lacks no membership change and no epoch is accepted. Once a writer has recovered on it, it is the current etcd.
- A directory of format version 1 has no position until its first start, and a damaged manifest has none. An old etcd at
  that very start is noticed only by its epoch, or by other nodes.
- A position older than the 64 retained terms is accepted.
- A paused process cannot be told from a dead one, so a second process displaces it. It registers again when it resumes,
  unless the second one is still running.
