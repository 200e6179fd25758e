# A new user got the access of a removed user of its name

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** It read tables, inherited roles and dropped the former user's table.

**Cause.** Owners, grantees and members were stored by name.

**Fix.** The catalog stores a principal: the name, and for a user created from format 4 on also its random id. Earlier users keep the bare
name, so their grants work unchanged, and no later user has that principal. Removal still needs no writer. Listings hide a superseded grant,
so a dump does not pass it on. `CREATE ROLE` refuses the name of an earlier removed user that still has grants or roles; that user's
ownership cannot be told from a dump's unknown owner, and passes to such a role. A restricted session's `SET ROLE` is checked again after
each catalog change, because a dropped role's name could be reused as well.

**Test.** `reports/recreated_user_regains_grants`, and `test_sql_owners.py`.

**Cost.** Format: `User.is_id_in_principal`. An object given to a name before that user exists no longer becomes the user's.
