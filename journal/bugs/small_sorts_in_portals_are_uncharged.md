# Small sorts in suspended portals were not charged

**Found by** an independent, model-run test of the portals' memory limits.

**Symptom.** Four sessions with 990 suspended portals each took 1,413 MiB, with a limit of 64 MiB.

**Cause.** Each sort, DISTINCT and row buffer rounds its charge down to 128 KiB.

**Fix.** A named portal charges those remainders to its session.

**Test.** The script of this name, which failed before.

**Cost.** None measured.
