# Where the main job's time goes

**Question.** At 600 nodes on separate machines, which machines compute, send, sync or wait, for the cached and for the large ledger, and how far is each from its limit?
One machine cannot say, because its nodes, writer and load share the cores, and its network is free.
