# A 0A000 for a stored value follows an earlier COMMIT

**Found by** earlier model-run checks, and listed in the README without a test.

**Symptom.** A query string commits, and then fails on casting the stored text `NaN` to `numeric`. The error's detail reports the commit.

**Cause.** The check that precedes a query string plans its statements, and reads no rows.

**Fix.** None tried. The value is known only after the commit, so a fix has to support every such value.

**Test.** The script of this name, which is expected to fail.
