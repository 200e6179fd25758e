# A site whose only live node was draining or full got no log-only voters

**Found by.** A lead of an independent, model-run test of repair, then reproduced in the planner's unit tests.

**Symptom.** Segments stayed at four copies with neither a rebuild nor log-only voters, so a stall of any one would block commits.

**Cause.** One answering node made the site count as up, although it could take no copy.

**Fix.** A segment also gets extra voters if a voter in some site has been missing for `site_outage_delay`, no other there takes
redo, and no node there can take a copy. They join and leave by the usual membership change, so no quorum rule changes.

**Tests.** `PlanningTest.LogOnlyVotersCoverSiteWhoseOnlyLiveNodeIsDraining` and `...IsFull`, which failed before.

**Cost.** Such a segment has the larger read quorum of a site outage.
