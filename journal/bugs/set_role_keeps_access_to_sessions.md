# SET ROLE kept access to other sessions

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** The session read other users' queries and terminated them.

**Cause.** The session registry decided by itself, from the login.

**Fix.** It takes `Authorizer::FindSessionRestriction`, which follows the current role.

**Test.** `clients/set_role_keeps_access_to_sessions`.

**Cost.** None.
