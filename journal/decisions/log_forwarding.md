# The writer's work outside its sessions

**Problem.** [On separate machines](log_segment_on_separate_machines.md) the writer's eight cores limit the main job, at 11 µs for each row change, and 750,000/s needs under 7.
A quarter of that machine did not run sessions: the log's loops 9%, the network tunnel 13%, and the distributor 4%. The first two follow the bytes sent: 420 for each row change,
which are six log copies and a replica's, at 60 each. Half of a ledger's redo is random, so a better compressor could save a quarter at most.

A later profile at 226,000/s, on overcommitted hosts, added the data streams' acknowledgements and heartbeats: 0.30 cores, of which 0.14 also without load.
These threads waited for a core twice as long as they ran.

## Forwarding within a site

| Option | Copies, with a replica's; with a site down | Verdict |
|---|---|---|
| Every log copy from the writer | 7; 7 | Kept below 8 MiB/s, where a hop costs more than the bytes |
| Both streams of a site through one relay, which duplicates the frames | 4; 3 | Not built. A stalled relay takes the acknowledgements with it, and the way out is a new TLS connection while commits wait |
| **A log node subscribes to its peer, as a data node does, and acknowledges to the writer** | 4; 3 | Built. The writer's own stream stays open, so taking over is a resend from the node's SCL. No quorum rule changes |
| A chain across sites | 2; 2 | Not built: two more hops between sites in each commit, and one stall stops all |
| The first replica also subscribes to a log node | 3; 2 | Not built. It would hold uncommitted batches, and need the commit LSN and the seal times from a second stream. About 0.4 µs for each row change (calculated) |

[The manual](../../docs/log_segment.md#forwarding) has the rules. Their reasons:

- The lag is that of the subscription, not of the node's SCL. The SCL also counts what the writer sends, so it would end each takeover while the source is still stalled.
- A lag of 20 ms counts only while commits pause. Most short lags are the subscriber's own disk.
- A forwarded batch can overtake the writer's last ones. The hole would end the chunk streams of a hundred data nodes, so the subscriber waits for the earlier batches.

**Cost.** A quorum is in effect two of three sites, instead of any four of six nodes. With a site down, a stalled source pauses commits for 20 to 50 ms (`LogForwardingTest`).

## Deferred chunks

The sealer already knows which segments each log batch touches first, and that is all that the durable points need. The chunks are built at their first use.
A reconnection would then have built up to 1 GiB at once on a network loop, after a long stall in a site outage. So a batch that is still in use after 0.5 s is built anyway, and
the saving is lost while a stalled node holds VDL. Disconnected nodes get no chunks, so a site outage alone builds none.

## Packets

The 600 streams' heartbeats each had their own phase, so relays could not combine them: 3,000 packets a second each way. They now follow their relay group's phase.
So do the distributors' frames, whose acknowledgements then share packets.

The log's loops ask for the kernel's shortest time slice. That [did nothing](session_loops.md#tried-with-no-gain) on a machine with idle cores, and is meant for a full one.
