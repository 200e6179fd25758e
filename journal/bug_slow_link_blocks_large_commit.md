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

**Tests.** Two `SlowLinkTest` scenarios, each of which fails without its part of the fix.

**Cost.** One new field in each of two messages, which release 0.2.0 ignores. If a commit
needs a node whose link only trickles, writes are refused after 6 s instead of 1.5 s.

**What remains.** In an independent, model-run test of the fix, 5 of 9 commits failed at about 5 Mbit/s for each node, and none of 9 at 5.6 or more.
TCP starves some connections for over 1.5 s there, and such a node stayed unreachable until it answered a whole frame. Now a report of arrival ends
that too. The script of this name has 3.75 Mbit/s for each node. It then passed six of six runs, but with refusals of up to 1.4 s, so it is listed as a
known issue that depends on a race.
