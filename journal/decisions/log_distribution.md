# Distribution by log nodes

**Problem.** The writer sent each byte of redo to six log copies and to six data copies, against six without the log segment.
[On separate machines](log_segment_on_separate_machines.md) that filled its link at about 500,000 row changes/s. [The manual](../../docs/log_segment.md#distribution)
describes the result.

## Choices

| Question | First design | Built | Why |
|---|---|---|---|
| Who has a distributor? | Each copy, by its rank in the site | Each node | One stream, frame and sync for a node instead of two, and frames are what a node pays for. A distributor's failure can then delay both copies of a site, but the other sites hold a quorum, and in an outage one copy would stop VDL too |
| Who takes over? | The spare, then the other distributor, then the writer | The writer, which later names another | One rule covers a death, a stall, a partition and a missed log batch, and a distributor keeps no history. It costs the writer one more copy of the redo for 1.5 s |
| Where does a new stream start? | At the newest batch, and gossip fills the holes | At a mark, while the writer still sends | At 600 nodes, one failure would open holes in 4,000 copies, each with TLS handshakes to its peers |
| What does a distributor read? | Its WAL, before it trims | The frames, as they arrive | Trimming stays independent, and commits share neither the disk nor a thread with it |
| When may it send? | At the log's PGCL, in every frame | When the writer has built the same batch, and says so | Acknowledgements then never precede their batch in `DurabilityTracker`, whose discarding (I6) assumes that |
| What is a lag? | 200 ms | The node has answered a frame that was sent 200 ms after the chunk was due, and still lacks the chunk | An overloaded node answers late too. Taking over for all of them would double the writer's bytes just then |

The writer's periodic resending had to learn of subscriptions. It resends to a node whose stream is idle, and a subscriber's always is. While one stalled
node holds VDL in a site outage, it would have sent every chunk in flight a second time. It now resends only what the node has received and not acknowledged.

The writer at first still built every distribution batch, which took 4% of its machine. [A later change](log_forwarding.md) ended that, and halved its bytes again.

## Spares

A pause of 20 ms fed all three spares for 10 s. A full link causes such pauses, and nine copies kept it full. A spare now also needs a voter of its site
that lags the other by 20 ms, and stops 1 s after that one has caught up. Only a pause of 100 ms feeds all: both voters of two sites may have stalled.

## Measurements

| Bytes that the writer sends to storage for each row change | 9943ee9 | The writer distributes | Log nodes distribute |
|---|---|---|---|
| 12 nodes on one machine, 25,000 row changes/s, one verified run each | 462 | 826 | 406 |
| [600 nodes on separate machines](log_segment_on_separate_machines.md), at capacity | | About 1,000, with the spares fed and a replica | 405 |

On separate machines, capacity rose from 32% of the floor to 52%, together with [the frame schedule](frame_schedule.md), and the writer's cores became the limit.
With 600 nodes on one machine it fell, from 620,000 to 647,000 row changes/s to 371,000 to 508,000, in a run from which the host also took more CPU time: six log nodes
each build every chunk, which took 2.1 cores there, and loopback was never the limit. So it is the default, except in a large local cluster.

## Checks

`LogDistributionTest` counts the writer's bytes through each kind of failure, and requires that no copy gets a hole. Four in five random seeds with log nodes use distributors,
and 1,100 seeds passed. They detect a log node that sends a batch before its release.
