# A controller's takeover was not logged if etcd's reply was lost

**Found by** `core/preemption_prevents_repair_for_writer` at a load average of 200. Its set-up found "is now the active controller" in no log, although the volume
existed. That run's logs were not kept, so the cause is inferred from the code.

**Cause.** An update that times out may still be applied. The next one then finds the controller's own name in etcd, and did not count as a takeover.

**Fix.** The controller remembers the attempt until an update succeeds.

**Test.** `ControllerTest.ReportsTakeoverWhoseReplyWasLost`, which failed before.
