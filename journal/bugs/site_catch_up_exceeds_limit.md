# A site that returns under load can need over 120 s to catch up

**Found by** an independent, model-run test of the core.

**Symptom.** After outages of 100 to 170 s, on an overloaded machine, five runs took 77 to 150 s.

**Cause.** While commits run, a source reads 16 chunks at a time, for at most an eighth of its time.

**Fix.** None. Transferring the pages first, where they replace over four records each, was tried. All transfers ended within a second, but
the peers' bases are up to `max_redo_age` old, and two runs took 103 and 120 s, against 84 s in one without it. The machine's other load
differed between them. Lifting the throttle after some time was rejected: without it, commits at 600 nodes fell to a third of their rate.

**Fix.** The sources now [offer deltas or pages](../decisions/fast_repair.md) from memory, and the rate has a floor.

**Test.** `SlowDiskCatchUpTest`, on slow simulated disks.
