# Log copies, and recovery from the log segment

**Problem.** With the log segment, a commit is durable before any data segment has its records. The log's copies must keep exactly what a
recovery needs, and a recovery must rebuild the same chunks that its predecessor may already have sent.

## Log copies

| Question | Options | Choice |
|---|---|---|
| What is a log copy? | A store of its own; or a log-only copy of segment 2^32 - 1 | The second. Frames, fences, gossip, verification and membership change then apply unchanged, and the only new part is `LogTrimmer` |
| Which VDL does it trim to? | The one in memory; one that a manifest has; one that the WAL has | The WAL's. The SCL crosses a hole at a trim, and a membership change or the writer may count it at once, so a restart must not lower it. A manifest costs a rename and two syncs for each trim, and the WAL entry is in a group that is written anyway |
| Does it decode a batch? | As for a data chunk; or only the header | Only the header. Every commit waits for this node, which needs neither page bounds nor record counts. Recovery decodes what it keeps |
| Does a spare fetch by gossip? | Whenever a peer is ahead | Not while VDL advances. A peer is always ahead, and VDL passes those batches within 50 ms |

A previous chunk end is stored with the segment's first record of a distribution batch, and not in a table, which would repeat the segment's id.

## Recovery

`RecoveryAttempt` has one flow for both commit paths: fence, read a `KeptLog`, replicate it, open. Only the read differs.

- The chain points at the start take a second round of requests, since the start is known only after the fence. A segment whose highest
  SCL is at or below the start needs none.
- "The log reaches every published cut" needs no rule of its own. `CrossCuts` of the log's end reaches the last opened epoch exactly then, and
  the comparison with the known commit LSN, which includes that epoch's start, refuses the rest.
- Each previous chunk end in the kept log is compared with the data copies' chain. A difference is reported as an incomplete log.
- The flag is set only if a write quorum of log nodes answers. Nine voters without one have no read quorum either, so no later recovery could clear it.
- After an accepted loss, the longest prefix may be in the data segments or in the log, so both are read. The minimum read point can lie inside a
  distribution batch, so the data prefix is read from the batch end before it, and must reach it.
- A node that missed such a loss returns with a void VDL. Trimming to it would have failed every log copy as diverged, so neither the
  trim nor the start uses one.

## Checks

`DistributionChecker` parses the WAL groups that the simulated disks sync, and checks three properties of the design's model without any code of the
writer or the node: overlapping chunks are identical, no cut is inside a chunk, and a chunk ends at a mark with a write quorum or at a published cut.

Ten bugs of the model that concern recovery and the log's quorums are planted. Random seeds detect nine within 150 seeds. An earlier cut inside the kept log
occurred in one seed of 500, so that one has a scripted test. Three more were tried for 360 seeds, were not detected, and are not planted:

| Bug | Why it is hidden, by reading | What covers it |
|---|---|---|
| A log copy trims across a hole above VDL | The writer skips only batches that already have a write quorum | `LogCopyTest.SclCrossesAHoleOnlyWithADurableVdl` |
| A log copy is verified without a target | The writer resends the log from VDL on with the target | The code is that of the data segments |
| A change of the log's voters skips step 4 | A learner has caught up before the change begins, and VDL passes the rest within 50 ms | The same |

The promise check passed with `--log-nodes --exhaustive --small` (seed 11: 57,261 commits under every kind of fault, on an overloaded machine).
