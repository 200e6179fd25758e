# Acknowledged redo exhausted the data nodes

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** After a stall, every write got 53100, TRUNCATE included, until the disks were enlarged.

**Cause.** The writer admitted up to 1 GiB of redo whatever the nodes' space, and saw only their last level.

**Fix.** Nodes report the redo that they have space for. The backlog is limited to half of a write quorum's, and a commit that adds data is
refused if it exceeds the rest. Waiting instead of refusing gives no 53100 to a commit that would fit. The limit assumes that all pending
redo goes to one node, and that it makes as many bytes of pages; sparse changes can make more.

**Test.** `outages/undistributed_redo_exhausts_data_nodes`. As reported, its set-up required 56 MiB of commits during the stall, which no
node had space for, so no fix could pass it. It now stalls until that much is committed or for 18 s, and fails on 0.3.0 as before.

**Cost.** A shorter backlog, and so a lower peak rate, on nodes with under about 4 GiB to spare. A large commit is compared with one
segment's nodes, even if it spreads over more.
