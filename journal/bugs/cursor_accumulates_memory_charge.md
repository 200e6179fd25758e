# A cursor over large values failed with a spurious 53200

**Found by** an independent, model-run test of the clients' interface. Release 0.2.0 did not have the bug.

**Symptom.** Fetching `SELECT payload::text` a few rows at a time failed with 53200, although the portal held one value.

**Cause.** Each fetch added the growth of the plan's intermediate results to the portal's [charge](session_memory_outside_limits.md).
Memory that a later fetch freed was never subtracted.

**Fix.** An Execute also counts what it frees of earlier ones' results, and subtracts that from the portals that share the plan.

**Test.** `RetainedMemoryTest.PortalsAreNotChargedForResultsThatHaveShrunk` and the script of this name in `tests/cases` failed without the fix.

**Cost.** A fetch that frees such memory visits the session's portals.
