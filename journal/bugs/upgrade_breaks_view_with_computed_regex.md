# After the upgrade, a view with a computed pattern failed

**Found by** an independent, model-run test of the upgrade from 0.3.0.

**Symptom.** A view of 0.3.0 with `email ~ ('^[\w-.]+@' || 'example')`, or with that pattern in `ANY` or a table, gave 2201B.

**Cause.** [The earlier fix](upgrade_rejects_stored_regex.md) chose the rules when it bound the call, so only for a literal.

**Fix.** In such a view, a computed pattern gets RE2's rules if PostgreSQL's reject it at run time. Valid patterns still give PostgreSQL's
results, which can differ from those of 0.3.0.

**Test.** `CatalogTest.ViewOfFormatVersion3KeepsSyntaxThatPostgresRejects`. The report's script also passed on data of c19c3e76.

**Cost.** Such a call matches no index expression. Not timed.
