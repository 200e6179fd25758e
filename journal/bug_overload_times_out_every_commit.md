# With a site down, overlapping bulk loads can all time out

**Found by** the simulator, seed 15029576 (1 of 50,000). Of 50,000 more, at commit d1f7b89, seed 18020745 failed in the same way.

**Symptom.** With site c down, no commit is acknowledged for 30 s. Six clients with timeouts of 200 ms repeat bulk loads in a
very small cache, and get 57014 or 08007. The durable point keeps advancing, and no commit is lost.

**Cause.** Not fully traced. The log shows continuous backpressure, a resend every 200 ms, and the discarding of each cancelled load's
prewritten pages, which is further redo. So each attempt probably queues behind the redo of the others for longer than its timeout.

**Fix.** None was tried. Admitting one bulk load at a time under backpressure might end it.

**Test.** `KnownIssue.OverloadTimesOutEveryCommit` replays the seed, and expects this failure.
