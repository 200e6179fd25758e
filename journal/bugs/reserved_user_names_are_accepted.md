# Users could be named public and none

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** A grant to that user reached everyone, and `SET ROLE` to it restricted nothing.

**Cause.** `user create` did not know SQL's reserved names.

**Fix.** It refuses both, and the prefix `pg_`.

**Test.** `engine/reserved_user_names_are_accepted`.

**Cost.** None.
