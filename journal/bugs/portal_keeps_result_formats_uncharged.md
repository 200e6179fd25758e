# Portals kept result formats that no limit counted

**Found by** a model-run reading of the session's memory accounting.

**Symptom.** Four sessions with 990 portals each grew the server by 499 MiB, with a `total_work_memory` of 64 MiB.

**Cause.** A portal kept all format codes of its Bind, up to 65,535. Their count is not checked if the statement returns no rows.

**Fix.** A portal gets them only after the check, and none if there are no result columns. It keeps at most one for each column, uncharged.

The same reading suspected `ChargeReplacedPlan` of charging twice. By reading, it does only if the new plan is then refused with 53200, and only until
the old plan's portals close. That exceeds no limit, and is unchanged.

**Test.** The script of this name, which failed before.

**Cost.** One copy of the formats for each Bind.
