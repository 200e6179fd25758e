# A deposed writer aborted if a TLS handshake began while it restarted

**Found by** an independent, model-run test of the replicas.

**Symptom.** Now and then a writer did not return after a switchover, and its log ended with an uncaught `std::system_error`.

**Cause.** Linux refuses to create a thread while another thread is in `execve`, and at the limit on tasks. `BlockingPool` creates threads on demand, and did not catch that.

**Fix.** The task stays queued, and a timer tries again after 10 ms. All pools share this code: handshakes, name lookups and disk I/O.

**Test.** `BlockingPool.RunsATaskOnceAThreadCanBeCreated` makes thread creation fail by a huge default stack size. It failed before.

**Cost.** None.
