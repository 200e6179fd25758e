# The status page was green while a copy's lag was unknown

**Found by** an independent, model-run test, as a lead without a script.

**Symptom.** The banner was green for a status with `is_lag_unknown`, which a controller reports just after its start if a copy is behind
its peers. `hexad status --wait` fails for it.

**Cause.** The page checked only `lagging_copy_count`.

**Fix.** The banner is amber, and gives the reason. **Cost:** none.

**Test.** `test_page_is_not_green_while_lag_is_unknown`.
