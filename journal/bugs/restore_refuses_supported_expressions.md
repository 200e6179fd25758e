# pg_restore stopped at expressions that Hexad supports

**Found by** an independent, model-run test of clients.

**Symptom.** PostgreSQL prints `VARIADIC ARRAY[...]` and `NULL::unknown` in a dump, and both gave 0A000.

**Cause.** The binder knew only the forms that people write.

**Fix.** The elements of such an array become the arguments, and `NULL::unknown` is an untyped NULL. `VARIADIC` with another array still gives 0A000.

**Test.** `tests/cases/clients/restore_refuses_supported_expressions.py`, and `schema_edge_cases.sql`.

**Cost.** None expected; not timed.
