# A portal kept a replaced plan outside the memory limits

**Found by** an independent, model-run test of the portals' memory limits.

**Symptom.** With limits of 16 and 64 MiB, 463 portals of one named statement took 1,026 MiB.

**Cause.** A named statement's share covers only its current plan. A statement that is planned for each execution left one in each portal.

**Fix.** `PortalSet::ChargeReplacedPlan` charges the old plan, once, until its last portal ends.

**Test.** The script of this name, which failed before.

**Cost.** Planning again visits the session's portals, and can fail with 53200.
