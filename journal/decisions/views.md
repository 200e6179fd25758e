# Views that survive renames

**Problem.** Views were the last failing check of tier 2, and one view stopped a restore. A view must keep its meaning when its tables
change, and `pg_get_viewdef` must print SQL with that meaning, for Hexad and for PostgreSQL. Only the chosen design was built.

| Option | Cost |
|---|---|
| Store the text, and bind it at each use | A rename breaks the view. A new column changes `*` and `NATURAL`, and can capture a name in a subquery, which is a wrong answer |
| Store the bound query, as PostgreSQL does | A stored format and a printer for every node. The binder has already turned `RIGHT JOIN`, `USING` and `IN` into other joins |
| Store the parse tree, and print it with libpg_query | The printer's mistakes would be wrong answers, and names still need rewriting |
| Rewrite the stored text at each rename | `ALTER TABLE` would lock each view after its table, while readers lock in the other order |
| **Store the text with references in it** | Chosen. The text is parsed whenever a statement is planned, and is not PostgreSQL's canonical spelling |

`CREATE VIEW` expands each `*`, and replaces each relation, enum type name, and constant that depends on the catalog or the time zone by a
reference with an OID or a value. Printing a relation adds aliases, as in `journal entries(id, amount, name_1)`: a renamed column gets back the
name that the query uses, and a new one gets a name that the query lacks. So no column reference is ever rewritten, and no schema change
touches a view. Statements bind the same text that pg_dump prints, so the two cannot disagree. `CREATE VIEW` binds it once, and refuses the view if that fails.

A view is a `Table` with an empty tree, so that locks, privileges, comments, renames and plan validation exist once. Its catalog entry is a new
alternative of `stored::Entry`: an earlier release refuses to read it, where a new field would have shown an empty table. Such a release does not
know the dependencies either, so binding checks that the relations, columns and types still exist. Finding dependents reads the whole catalog,
which a marker entry avoids in a database that never had a view.

**Found by the tests.** PostgreSQL prints a view's `ORDER BY 1` as the whole expression. Hexad never took two subqueries for equal, so it refused
`DISTINCT ON ((SELECT ...)) ... ORDER BY (SELECT ...)` in 12 of 30 seeds. Subqueries of one level with equal syntax are now one.
Under concurrent renames, 3 of 23,814 reads failed with 42P01: the table had got its old name back between two lookups. The search now repeats if the catalog has changed.
