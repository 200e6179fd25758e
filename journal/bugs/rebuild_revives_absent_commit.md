# A rebuild of etcd revived a commit that a read had shown as absent

**Found by** an independent, model-run test of the promises that the manual itself qualifies.

**Symptom.** A commit reached three nodes and got 08007. A successor opened on the other three, and showed the row as absent. Those three
and etcd were then destroyed. After `hexad metadata rebuild` the row was present.

**Cause.** The volume opened once etcd had the cut. The rebuild takes the cuts of the surviving nodes, and none had it. To them the state
equals one in which the commit was acknowledged, so no rule in the rebuild alone can be right.

**Fix.** A new writer serves nothing until its cut is on four disks, at most two in a site (`volume/failover/witnesses.h`). The rebuild
reads the controllers' cuts too, and waits for a controller if three nodes are lost.

| Option | Result |
|---|---|
| Four storage nodes only | Simplest, but with six nodes a failover during the loss of a site and a node would end all reads |
| Store the cut before publishing it | Unsafe: another recovery may publish another cut in that epoch |
| Refuse an ambiguous rebuild | Every loss of a site and a node is ambiguous |
| Nodes, and controllers if the nodes do not suffice within 200 ms | Chosen |

**Test.** `reports/rebuild_revives_absent_commit`, and `DiscardedCommitTest` in the simulator. The shadow log kept a cut that etcd had lost before any
server opened under it, which seed 147 of the random rebuilds reaches. It now keeps only the cuts under which a server has read or written.

**Cost.** One more round to the nodes in a failover, whose sync the append streams no longer wait for; not timed. With three nodes left,
200 ms more, and reads wait if no controller adds a fourth disk, until a node returns or the missing ones are declared lost. A controller
now always has a data directory, with the file `witness`.
