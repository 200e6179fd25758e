# With log nodes, a failover under load made every copy gossip

**Found by** the first measurement of a failover on the log path: `scripts/bench outage --nodes 600`, at 250,000 row changes/s on one machine.

**Symptom.** Killing the writer paused commits for 30 s and, with a stalled node, for 11 s. The recovery took 50 ms. The new writer then needed 2.9 s to
connect, lost etcd, and was replaced in turn. A failover with nothing to distribute needed 0.35 s after its recovery.

**Cause.** A stream's first frame names each segment's PGCL, and a copy below that asks its peers. After a recovery that is the chain end at the cut, which
*no* data copy has until the successor has distributed the kept log. So each of 24,000 copies tried all five peers, and nodes keep no connections to each other:
about 120,000 TLS handshakes. In the simulator handshakes are free, so no check noticed.

**Fix.** A copy asks for such a record only once VDL has passed it. Until then the writer still holds the chunk, and sends it.

The remaining 0.35 s were the wait for enough data streams to satisfy I12. A data node that has answered the fence now counts as reachable from the start,
until its connection is refused or it has been silent for `silence_timeout`, like any other. Commits need only the log's streams.

**Result.** In one run the same two kills paused commits for 0.78 and 0.68 s, which still misses 0.5 s. The first recovery took 116 ms; the rest was not profiled.
A site's return paused commits for 18 s in that run, and for at most 0.65 s in the earlier one, whose outage was shorter. That was
[another storm](site_return_starves_writer.md).

**Tests.** `OutagePauseTest.NodesDoNotAskEachOtherForTheChunksThatASuccessorDistributes`: 48 gossip rounds for 48 copies before, and none now.
`OutagePauseTest.SuccessorCommitsBeforeItsDataStreamsAreConnected`.
