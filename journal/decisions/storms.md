# Reacting to a fault at 600 nodes

## The problem

At 600 nodes and 4,000 segments, cutting off a site cost nothing for 8 s. Then 16,000 log-only voters joined, and almost
nothing committed for 20 s. The guess was that the joins needed pacing.

120 real nodes with 800 segments, pinned to 8 cores, reproduced it: no commit for 2.9 s, and refusals. A profile put **54%
of all CPU time in TLS handshakes**, at 5.5 ms for each connection. Every new log-only copy asked all its peers where it may
start, which at full size is about 80,000 connections, or 440 core-seconds (calculated). Pacing would have spread that cost
and lengthened the time in which one stalled node blocks every commit. So the cost was removed first.

## The changes

1. **The controller passes on the base.** It already polls every full copy, so it runs the same `FindLogOnlyBase` and attaches
   the result to its polls. A base is a fact that stays true, so a late message is harmless. The node checks only that it is
   in the same volume epoch, and has heard a VDL at least as high. The writer was the alternative, but has no record counts.
2. **Requests for gossip name an LSN.** Replies are not simultaneous, so most copies that the controller or a recovery
   sees as behind are not. Each used to compare itself with every peer.
3. **A copy that knows what it lacks connects to one more peer every 25 ms**, and not to all at once.
4. **Extra voters join and leave in at most 1,024 segments at a time.** A new group starts when half of the earlier ones have
   completed. Changes that wait for pages or for a stalled node do not count, and repairs are never held back.
5. A node gets no snapshot with a membership that the writer has not been asked to read, and concurrent saves of its
   manifest share one write. These two were found by reading, and not measured.

The simulator had link bandwidth, but no CPU. `SimulatedProcessor` is a core that hosts share, with a cost for each run of a
loop and for each handshake. `StormTest` puts ten nodes on each. With one change removed at a time:

| Removed | 60 nodes: longest commit during the joins | Connections, with the site's return | 180 nodes: longest commit | Connections, with the site's restart |
|---|---|---|---|---|
| Nothing | 8 ms | 824 | 4 ms | 6,623 |
| 1 | 234 ms | 2,575 | | |
| 2 | 13 ms | 1,365 | 4 ms | 7,548 |
| 3 | 8 ms | 836 | 3 ms | 7,201 |
| 4 | 8 ms | 766 | | |
| 1, 2 and 3 | 260 ms | 2,644 | | |
| All four | 200 ms | 2,642 | 351 ms | 22,589 |

Pacing alone gains nothing here, and makes the joins up to a second longer. It stays because it bounds what the writer must read
from etcd and adopt under its lock at once, which the simulator does not charge for.

## Wrong guesses

- **"The learner can ask its peers if the controller takes over 2 s."** On a loaded machine the controller did, and the storm
  returned whole: no commit for 6 s. That is the very fault of a fixed timeout that feeds an overload. A log-only learner is of no
  use without a controller, so it now waits for its first base without limit.
- **"Then it never needs its peers."** A base is at most VDL. While a stalled node blocks commits, the records above VDL
  can only come from peers, and nothing would join. So a copy does ask once VDL and its base have stood still for 0.5 s.
  With 0.1 s, ordinary gaps between commits set it off.
- **A learner was compared with replies from before its creation**, so it was promoted with a hole that no chunk had revealed
  yet. The next base closed it, unless the controller failed. Then all turned to their peers together, and a commit took 245 ms.
- A lower priority for the handshake threads was rejected without a trial: on a busy machine the writer's own
  connections would starve behind unrelated work.

## Catching up, and health

A copy that had missed hours of log was "ready", so status was healthy. The controller now keeps four samples, a second apart, of
each segment's highest durable point, and counts a copy as catching up if it lacks what a peer had a second before it was
asked. Comparing the latest replies would flag healthy copies under load, and a node cannot see that it lacks a tail.

Two transfers at a time already bounded the disk: a node that replaces all its pages needs at most three copies' worth more, and
keeps the finished copies over a restart (`SlowLinkTest`). A changed random sequence exposed a real defect nearby. A page file's index
and padding were not counted against the free space, so a node could fill its disk and then fail to save the manifest that frees it.

## On separate machines

[docs/scale.md](../../docs/scale.md) has the figures. The loss of a site passed at the first attempt. Three other things did not.

| Found | Cause | Change | After |
|---|---|---|---|
| A site returned after ten minutes, and commits fell to a third for 17 s, in gaps of up to 520 ms | It fetched 7 million records a second, nearly each a disk read at its source. Only receivers had a throttle, and a gap of 100 ms between commits lifted it, so the overload sustained itself | `LogReadThrottle` at the source, and a gap of 500 ms; not measured apart | After an outage of 164 s: the full rate, and no pause over 112 ms. Catching up ran at 30 MB/s instead of 350 |
| After a power loss with a site declared lost, recovery took 13.8 s, and commits resumed after 33 s | Log-only voters began to join 2 s before the recovery. With VDL standing still they asked their peers (inferred from the logs) | No join starts in a segment without a verified copy | 21 s, in one run on a younger volume |
| With a node always stalled, 23 s of the first minute were blocked | See below | None | |

Joins cannot close that last gap. They start 7 s after the cut and take about 10 s. And a segment whose fourth full copy is stalled
cannot gain a log-only voter at all, because step 4 of the change counts full copies. A stall that is in progress at the cut has
5 s left on average (calculated), against an allowance of 1.2 s. Only voters that exist before the outage would meet it, and they
double the write traffic. That was not built.

Open: after a long wait for a read quorum, the preferred server's head start has expired, and any server may become the writer. A
2-core one did, and committed 15,000 row changes/s. On one machine of 20, catching up took four times as long as on the others, presumably
because the receivers' throttle followed a slower disk.

## Timeouts, retries and fan-outs

The rules: a timeout counts from the last progress, a retry backs off with jitter, one peer has one attempt at a time, and mass
actions are paced by completions.

| Where | Timeout | Retry | Fan-out |
|---|---|---|---|
| `RpcClient` | 2 to 8 s, doubled for each wasted handshake. A connection attempt outlives the calls that started it | `ReconnectPolicy` | One attempt for each peer |
| Accepting connections | 10 s for the greeting; closed peers are dropped before any signature | Fixed, but local | A pool of a quarter of the cores; 256 calls for each connection |
| Append streams | 1.5 s from the last answered frame | Backoff to 0.2 s | 32 attempts for each site; 8 frames for each node |
| Relays | 0.5 s from the last frame | Two relays, then a fixed 0.5 s, for 36 groups | One attempt for each group |
| Resending chunks | | Every 0.2 s while stuck, and only to idle nodes that lag | |
| Recovery | 2 s from the last progress, doubling; 60 s in all, doubling | Backoff | One fence for each node; 64 tail reads; gossip only where the tail is missing |
| Elections, leadership rounds, replica streams, proxies | Fixed, for small messages | Backoff | One for each server |
| A server's reads of etcd | 0.5 to 5 s, doubling | Its polling period | One at a time; large reads are hedged after 3 s |
| A node's start | 2 s for each request, doubling to 8 s | Backoff | One view for each node |
| The controller's polls | 2 s, for a small reply | Its polling period; a quarter of the time waited | Two requests for each node |
| The controller's updates | 3 s for 256 memberships | After reading etcd again | One transaction; 1,024 changes of extra voters; two moves for each node |
| A joint membership | 30 s in all; reverting keeps the learners and their pages | Planned again | |
| Gossip | 1 s for a comparison; 3 s from the last bytes | Backoff (was: no jitter) | 3 attempts for each site, and with the log segment [a share of the time](../bugs/site_return_starves_writer.md); 2 fetches for each peer; an eighth of a source's time |
| Page transfers | 3 s from the last bytes; pages are kept | With the next round | 2 copies, fewest sources first; 4 requests for each source |
| Name lookups | None: late answers are kept | In the background | One for each name |
| Logins | 10 s in all | The client's | 256 at a time |

Exceptions that remain: an append stream measures progress by whole frames; repairs are not paced in the controller, only by
each receiver's two transfers; and a page read retries with a delay that has no jitter.
