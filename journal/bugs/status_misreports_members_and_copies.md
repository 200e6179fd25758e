# Status named running etcd members and exhausted copies wrongly, and no alert showed a crash loop

**Found by.** Independent, model-run tests of the operator's tools and of repair. The alerts were found by reading.

**Symptom and cause.** Without a majority every etcd member is unhealthy, and the status advised starting all unhealthy
ones. A copy on an exhausted disk counted as live because it answers, although it discards the writer's chunks. The
alerts for a process that is down and for reduced redundancy need a continuous condition, which each start of a crashing
process resets.

**Fix.** The status names only the members whose supervisor does not answer, or points to the network if all do. The
live copies in the status and its metrics omit exhausted ones. `HexadProcessFlapping` fires when a process stops or
starts answering six times in ten minutes.

**Tests.** `StatusWaitTest.EtcdMembersThatRunAreNotToBeStarted` and `LagStatusTest.CopyOnExhaustedDiskIsNotLive`, which
fail with the old behaviour put back, and `test_alerts.py`.

**Cost.** One more survey of the members in a status without an etcd leader. A paused member is still named as one to
start.
