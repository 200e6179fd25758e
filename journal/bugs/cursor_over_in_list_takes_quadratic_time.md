# Fetching from a portal over a long IN list took quadratic time

**Found by** an independent, model-run test of the portals' memory limits.

**Symptom.** 100,000 fetches of one row took 7.8 s from a named portal, and 0.3 s on 0.2.0.

**Cause.** Each suspension charged the portal's memory, and summed the sizes of all its keys for that.

**Fix.** The scanner computes that sum, and that of a system view's rows, once for each execution.

**Test.** The script of this name. It failed before when it compared elapsed times, and now compares the server's CPU times.

**Cost.** A view's rows stay charged after they have been fetched.
