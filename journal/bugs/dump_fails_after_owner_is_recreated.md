# A dump did not restore after a table's owner was created again

**Found by** an independent, model-run test of the security fixes.

**Symptom.** The dump had `GRANT ALL ... TO "(removed) NAME"`, which failed. A restore in one transaction restored nothing.

**Cause.** A removed owner's name needs quotes. `relacl` had them and `acldefault` did not, so pg_dump saw a difference.

**Fix.** That of [acldefault](acldefault_omits_quotes.md).

**Test.** `clients/dump_fails_after_owner_is_recreated`.

**Cost.** None.
