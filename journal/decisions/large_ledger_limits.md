# The large ledger at 600 nodes

**Question.** At 600 nodes, with 140 times more pages than the writer's cache, where do a read's and a transaction's time go, and did the fixes of 0.4.0 change that?
One machine cannot say: its nodes, writer and load share the cores, and its network is free.
