# The manual's test for the writer failed for a read-only user

**Found by** an independent, model-run test of the connectors.

**Symptom.** For a read-only user, `SHOW transaction_read_only` gives `on` on the writer too. So the manual's recipe for asyncpg found no
writer, JDBC's `targetServerType=primary` found no server, and `secondary` selected the writer.

**Cause.** Both ask whether the transaction may write, not which server this is. PostgreSQL 15 gave the same three results for a role with
`default_transaction_read_only = on`. `off` would be a false answer, so the server is unchanged.

**Fix.** The recipe uses `pg_is_in_recovery()`, and the manual tells JDBC users of the limit and the alternatives.

**Test.** `test_documented_query_finds_the_writer_for_every_user` takes the query from the manual, and runs it with asyncpg on every server
as both kinds of user. It failed with the former query.
