# An unnamed statement's charge does not follow its lifetime

**Found by** an independent, model-run test of the fixes for cancel requests, links and unnamed statements.

**Symptom.** A closed statement stayed charged, so other sessions got 53200. Conversely, a short Parse released the charge of a statement
that the unnamed portal still held: 30 sessions added 720 MiB with a quota of 64 MiB.

**Cause.** The session had one charge, which only the next unnamed Parse or an idle status changed.

**Fix.** Each unnamed statement owns its share, until it is destroyed or a Sync, a query or an error leaves the session idle. A failed block
stays charged for a statement that it still holds.

**Test.** The script of this name and `sql/replaced_unnamed_statement_is_uncharged`, which both failed before.

**Cost.** While the portal holds one large statement and the next is parsed, both are charged. A session's sum is at most the quota, so it
never refuses itself.
