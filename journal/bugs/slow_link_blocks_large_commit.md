# A large commit on slow links refused all writes

**Found by** an independent, model-run test of the core.

**Symptom.** With uplinks of 30 Mbit/s, a `COPY` of 6 MB made the writer refuse writes and lose its role. Each retry deposed the next
writer.

**Cause.** A node had to answer a whole frame of 1 MiB within `silence_timeout`, and a timeout discarded the part that had arrived. A
relayed frame also waited behind those of the group's other nodes.

**Fix.** While part of a frame arrives, and every whole one is durable, a node says so every 0.1 s. A relay reports how many frames it has
received. The writer counts neither state as silence. No commit is at risk, since these reports acknowledge nothing. A writer that completes
no batch for 6 s still yields, so its links must carry a frame for each remote node in that time, and the chunks that
those nodes fetch from their peers meanwhile. In the simulator, 450 KiB/s for each node was enough, and 250 KiB/s was not.

**Tests.** Three `SlowLinkTest` scenarios. Each was run with its part of the fix disabled, and failed.

| Scenario | Part |
|---|---|
| `FrameThatTakesLongerThanSilenceTimeoutIsAcknowledged` | The node's reports |
| `RelayedFrameThatWaitsBehindOthersIsAcknowledged` | The relay's reports |
| `TimedOutNodeIsReachableWhileItsFirstFrameIsArriving` | A report ends a timeout, as described below |

The first two give each site 600 KiB/s and use seed 1. Of seeds 2 to 8, the first fails with seed 6, so they are close to the known issue. They
once had 900 KiB/s, at which the second [passed without its part](loosened_checks.md). `core/large_commit_fails_above_stated_bandwidth` has
10 Mbit/s for each node. It passed 11 of 11 runs at load averages of 100 to 180, and fails with 6d5c0c9.

**Cost.** One new field in each of two messages, which release 0.2.0 ignores. If a commit
needs a node whose link only trickles, writes are refused after 6 s instead of 1.5 s.

**What remains.** In an independent, model-run test of the fix, 5 of 9 commits failed at about 5 Mbit/s for each node, and none of 9 at 5.6 or more.
TCP starves some connections for over 1.5 s there, and such a node stayed unreachable until it answered a whole frame. Now a report of arrival ends
that too. The script of this name has 3.75 Mbit/s for each node. It then passed six of six runs, but with refusals of up to 1.4 s, so it is listed as a
known issue that depends on a race.

The manual then named 6 Mbit/s as enough, which it is not on busy cores. With `RATE_MBIT=48 ROW_COUNT=16000`, an independent, model-run review saw the
writer deposed in 1 of 6 commits, and in none of 9 at 7 to 10 Mbit/s. A repetition at 6 Mbit/s had 1 of 9 commits refused with 57P03.

`KnownIssue.LargeCommitOnSlowLinksDeposesWriter` shows the deposition in the simulator. With 500 KiB/s for each site of two nodes, it occurs with 2 of
8 seeds, and with 300 KiB/s with 16 of 16. No batch completes for 6 s, while the nodes also fetch chunks from their peers over the same
links. No fix was tried: a longer limit would delay the failover of a writer that is really stalled.
