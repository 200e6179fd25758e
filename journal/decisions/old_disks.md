# Old disks

A node may start on a disk that lacks writes which it has acknowledged: a restored snapshot, an ignored flush, or a damaged
last WAL group. If such a copy answers "absent" in a read quorum, recovery cuts an acknowledged commit.
`docs/protocol.md` has the fault model and the rules. This entry has how they were chosen.

## The problem

The first rule was a *merge*: after an unclean start, a copy counted once it had the logs of three peers. A record in etcd
spared the merge after a clean stop, and `hexad node vouch` spared it when too few peers were left. It failed in both
directions.

| Steps, with real processes | Result with the merge | Now |
|---|---|---|
| Site b is down during some updates of 2,000 rows. Two disks of site c return from before them, and sites b and c start | The volume opened at once. 508 rows lacked an acknowledged update for good | No writer until site a returns, and then all 2,000 rows |
| The same, with one bit flipped in each disk's last WAL group | Torn likewise | The same |
| A site and a node are wiped, and one survivor's process restarts | No writes until an operator vouched | Writes resume with no operator |

Unmerged peers had to count in a merge, or no copy could have merged after a power loss. So two old disks and a stale site
certified each other. And the rule could not tell a process crash, which loses nothing, from a reboot.

The random simulator had passed because it rolled back one disk at a time, which was the design's own assumption. That
assumption was recorded only in `safety_review.md`, so no reader of the manual could have questioned it.

## Options

| Option | Assessment |
|---|---|
| Merge only with merged peers | Nothing can merge after a power loss everywhere |
| Save each WAL position in etcd before acknowledging | An etcd write for every commit. Not built |
| Always read five of six copies | Safe against two old disks, but no failover with a site down |
| Peers carry each other's restart counts in their acknowledgements | Work on every commit, and the peers may be the old ones. Not built |
| A marker that a reboot removes, verification by the writer, and a larger read quorum for unverified copies | Chosen |

Restoring a disk practically always comes with a reboot, and the writer is the only process that knows what is committed.

## Rules that a first draft lacked

The explicit-state models in `tests/simulation/model/` lose a commit without each of these.

| Draft | Counterexample |
|---|---|
| A "verified" flag on disk, or a clean-stop record in etcd | A snapshot restores it with the old disk |
| A marker with only a WAL position | Another history of the same disk can be longer, and still lack the commit. Hence the run id in the WAL |
| The run id only in the WAL | The node moves to a second machine, acknowledges there, and returns with its earlier disk to the first machine's marker |
| Any writer of the epoch verifies | One with an older membership later commits a record that step 4 of a change had counted the copy for |
| The writer keeps the acknowledgements of earlier streams | They complete a quorum for a record that the verified copy lacks |
| Faults are limited only at each moment | One slow read quorum collects replies from successive old disks |

## Decisions in the implementation

- **The marker is a shared mapping**, so advancing it is one store after each WAL sync. It must be on a tmpfs: in a container
  `/run` may be part of the image's file system, which a snapshot restores without changing the boot id.
- **A disk behind its marker is lost, not unverified.** A whole site and one more node could otherwise be three silently
  old copies, although all three were known.
- **The marker names several runs during a start.** A start writes its run id to etcd, the WAL and the marker, and a crash
  between those would leave the node unverified, which a crash loop reaches easily. Reusing the interrupted start's id
  was the first idea, and was dropped on paper: that start's WAL may be longer than a later history under the same id.
  Adding each new id to the old marker is safe, but only with the compare-and-swap. The start model finds no violation in
  4.9 million states, and loses a commit if a late etcd write is unconditional.
- **Targets travel on the append stream.** A separate request would have needed a direct connection to a relayed node,
  and a proof that it reached the same process as the stream.
- **Every new stream carries the targets**, for verified copies too. The writer then tracks nothing about verification,
  and a copy that missed only the tail of an idle segment fetches it at once, where it could take minutes. A starting
  node no longer compares every copy with its peers.
- **An acknowledgement counts only on its own node's stream.** A node that takes over another's address gets that node's
  stream too, and acknowledgements are discarded by stream. Found by reading; the models have no addresses.
- **`hexad node vouch` is gone.** It was needed after process crashes, which now cost nothing. What remains is waiting for
  missing copies, and `declare-lost` ends that with the same risk and one command for a whole site.

## What the change exposed

A server now claims the volume only once it sees the read quorums. The claim had also cleared the lease's request for more
segments. Without it, the controller served that request while four nodes ran on empty directories, and the new segments
were lost when the real disks returned. The controller now changes nothing while a segment waits for lost disks.

## Cost

One machine with 32 cores and a load average above 60, nine nodes, 20,000 row changes/s for 8 s, and three alternating
runs of the commits before and after the change.

| | Merge | Marker and targets |
|---|---|---|
| Nodes' CPU for a row change, µs | 50.6, 47.5, 45.6 | 55.2, 50.2, 45.2 |
| Writer's CPU for a row change, µs | 31.6, 27.3, 25.8 | 29.3, 28.8, 26.1 |
| From listening until every copy is verified, after an idle node's reboot, ms | | 80, 10, 21 |

The differences are smaller than the spread between runs. A failover has one more round trip to the nodes, which was not
measured. The real cost is availability: after a power loss everywhere, a site that stays down must be declared lost.

## Planted bugs

Seeds are from the simulator's wide fault model, of 600 each. About a quarter of them ended early on injected read errors,
which nodes did not survive at that commit.

| Patch | Seeds with a lost commit or a wrong read | Failed scenarios of `old_disks_test.cc`, of 13 |
|---|---|---|
| `verify_by_peers`: the merge | 12 | 7 |
| `verify_on_restart`: an unverified process keeps a marker | 1 | 1 |
| `count_empty_disk` | 34 | 1 |

## A position saved too late

In simulator seed 1090543 a node restarted on an old disk, and the controller saved the previous run's WAL position just
after the node had checked it. The writer then verified the disk. At the next start that position made the disk look
damaged, so an intact disk counted as lost. A position now names its run, and counts only
[up to where the disk's latest run started](../bugs/verified_restored_disk_is_refused_later.md).
