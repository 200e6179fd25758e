# A stalled relay delays reads by up to 0.5 s

**Found by** [a review of loosened tests](loosened_checks.md#reads-behind-a-stalled-relay).

**Symptom.** When a node that relays reads stopped, some reads took 300 to 700 ms, although other copies were idle.

**Cause.** The reads behind one relay exhaust the budget of hedges. Beyond it, a request waited 300 ms or 32 times the median latency, so that a general slowdown would not multiply the requests.
That also held for a lone direct request to the same node.

**Fix.** In a cluster with relays, the limit for every request is 120 ms or eight times the median. A general slowdown still raises it, with the median. Clusters without relays keep the old limit, as do all once hedges exceed 8% of the reads.

**Test.** `BatchReaderTest.StalledRelayDelaysNoRead`, which allows 200 ms. It replaces the test that allowed 700.

**Cost.** With every host paused half of the time (`SlowNodesTest.GeneralSlowdownAddsFewRequests`), a read takes 1.03 requests, as before. With a limit of 80 ms it took 1.05.
