# A referential action ran a table's expressions with the caller's privileges

**Found by** an independent, model-run test of clients and privileges.

**Symptom.** A restricted user's `CHECK` called `setval` on a foreign sequence when an unrestricted user deleted the parent row.

**Cause.** The action evaluated defaults and checks under the session's role.

**Fix.** `Authorizer::RunAsOwner` makes the referencing table's owner the current role for the action, and restores the role after an error too. An
error shows a row's values only if the caller may read the table.

**Test.** `tests/cases/clients/foreign_key_action_runs_as_caller.py`.

**Cost.** Each action looks up its owner; not timed.
