# A stale prepared statement failed after BindComplete

**Found by** an independent, model-run test of clients.

**Symptom.** After `ADD COLUMN`, "cached plan must not change result type" followed BindComplete, so postgres.js did not prepare the statement again.

**Cause.** If Execute is already buffered, the plan is checked only there.

**Fix.** That error discards the unflushed replies to the unnamed portal's Bind and Describe. Checking the plan at Bind was rejected: it
would take each statement's table lock and catalog version twice. So a named portal whose Execute is buffered, and a write whose Execute
is not, still get the error at Execute.

**Test.** `tests/cases/clients/stale_statement_fails_after_bind.py`.

**Cost.** One counter of flushes. Not timed.
