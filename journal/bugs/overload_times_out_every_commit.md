# Under overload, commits with a short timeout can all time out

**Found by** the simulator, seed 15029576 (1 of 50,000). Of 50,000 more, at commit d1f7b89, seed 18020745 failed in the same way. So did seed 30001193, of 50,000 at de24d04.

**Symptom.** With site c down, no commit is acknowledged for 30 s. Six clients, with a commit timeout of 300 ms and a statement
timeout of 1 s, get 08007 or 57014. The durable point keeps advancing, and no commit is lost.

**Cause.** The first seed makes storage slower than its clients: the writer has 1 KiB in flight, 5% of syncs take up to 100 ms, and
a site is down. `LogWriter::AdmitWrite` admits writes until the oldest pending batch is twice `silence_timeout` old, which is 1 s in
the simulator and 3 s by default. A client that gives up sooner leaves its redo in the queue and adds more. So the queue stays at that
age, and each commit waits in it for longer than its timeout. Bulk loads are not needed: the directed test shows it with a slow link.

**Fix.** None. Admission would have to bound the queue's age by the commit's timeout, which the volume does not know. A bound that
short would also hold back writes during each brief stall of a needed node. The default `commit_timeout` is ten times the present bound.

**Tests.** `KnownIssue.OverloadTimesOutEveryCommit` limits the nodes' bandwidth, and fails in this way for about seven seeds in eight.
Its control is the same scenario with a timeout of ten times the bound, and passes.
