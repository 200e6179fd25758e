# The audit log omitted names and refusals

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** `U&"entries"` was logged as `U`, and a view that ended in such a name was cut. Four refusals wrote no line.

**Cause.** libpg_query reports a wrong end for those tokens. The four threw 42501 themselves.

**Fix.** `ScanTokens` computes the end, and only `Authorizer::Refuse` raises 42501.

**Test.** `clients/audit_log_omits_names_and_refusals`, and `schema_edge_cases.sql`.

**Cost.** None.
