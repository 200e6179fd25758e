# lib/pq repeated a statement whose outcome was unknown

**Found by** an independent, model-run test of drivers.

**Symptom.** With lib/pq 1.10.7, an autocommit `INSERT` that had committed returned 57P03. It could also have committed twice.

**Cause.** For a FATAL error, or an EOF before ReadyForQuery, lib/pq returns `driver.ErrBadConn`. To `database/sql` that means that nothing
was sent, so it sends the statement again.

**Fix.** lib/pq always logs in with `datestyle=ISO, MDY`, in that spelling. Such a session gets 08007 as ERROR, then ReadyForQuery, and is
then closed. Doing so for every client was rejected: pools would keep the closed connection. The real driver then returned 08007 for a
simple query, one with parameters, `RETURNING` and `Commit`. A killed server sends nothing, so lib/pq still repeats the statement then, as
it does with PostgreSQL.

**Test.** `clients/lib_pq_repeats_committed_statement`.

**Cost.** Two string comparisons for each startup parameter.
