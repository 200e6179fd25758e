# A view failed or lost its rows after a rename or an added column

**Found by** an independent, model-run test of clients and SQL.

**Symptom.** A natural join with a function also compared a new column. `ONLY (t)` and `t *` gave 42601 after a rename, and an output named
after its type gave 42703.

**Cause.** A view is stored as text. New columns avoided only the names in that text, the alias was inserted directly after a table's name,
and the output followed the type's current name.

**Fix.** Under a natural join every new column gets another name, also in existing views. A new view's text drops the parentheses and the
`*`, and gives such an output an alias. Views of 0.3.0 with those two spellings keep them, and still give an error after a rename.

**Test.** `schema/view_breaks_after_rename_or_new_column`, and `view_cases.sql`.

**Cost.** None.
