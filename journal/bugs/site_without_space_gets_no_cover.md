# A site whose last node had no space for a copy got neither a repair nor log-only voters

**Found by** an independent, model-run test of [the space rules for learners](learner_fills_site_and_refuses_writes.md).

**Symptom.** Three of a site's four nodes died, and the fourth was not low but had no space for a copy. The segment stayed at four
copies, and one stalled voter stopped commits for about 3 s.

**Cause.** `IsSiteUnusable` took any node that was not low for the destination of a repair, while placement required space for the copy.

**Fix.** The site is also unusable if none of its free nodes passes the repair's space check. The log-only voters join by the usual procedure.

**Test.** `PlanningTest.LogOnlyVotersCoverSiteWhoseOnlyLiveNodeHasNoSpaceForCopy` failed before the fix.

**Cost.** Such segments have log-only voters until the site has two copies again, also while one learner fills and the other has no node.
