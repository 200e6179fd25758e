# A prefetch hint could suspend while it used a shared plan

**Found by** an independent, model-run review of shared plans, before any release had them.

**Cause.** A hint uses an idle plan without a lease, and its thread's parameter values, because it never suspends. It skips volatile functions, which may.
But `current_schema()` is stable, and after a schema change it read the catalog again. If that page was not cached, the hint waited. Another session could
then execute the plan, whose key ranges the hint would overwrite when it resumed.

**Fix.** The function fails in a speculation, as a subquery does. The other functions that read the catalog are volatile, or use the session's cache.
A hint now also takes the plan and the values out of their pools while it runs, so another such function would only cost time.

**Test.** `SharedPlanTest.HintDoesNotWaitForTheCatalog`.
