# 256 session threads aborted the writer

**Found by** an independent, model-run test of the engine.

**Symptom.** With `session_thread_count = 256`, the 256th connection failed a check in `LoopRegistry`.

**Cause.** The engine had room for 256 event loops in all. Its own loop and the volume's loops that call it need some of them. The default thread count had no upper bound.

**Fix.** The engine has room for 16 more loops, and the default is at most 256, as the setting is.

**Test.** `TransactionTest.RunsOnAsManyLoopsAsAServerMayHaveSessionThreads`, which aborted before.

**Cost.** The per-loop arrays are a sixteenth larger.
