# A rebuild of etcd brought back a removed user and a former password

**Found by** an independent, model-run test of the promises that the manual itself qualifies.

**Symptom.** A removal and a password change that were made while no server ran were undone by `hexad metadata rebuild`.

**Cause.** Only servers sent the users and the revocations to the nodes, once a second. The commands returned once etcd had the change.

**Fix.** `user remove`, `user password`, `certificates revoke` and `node remove` send the records themselves (`MirrorRecords`). They fail, and name
the missing nodes, unless four have synced them, at most two in a site, or all that are not declared lost. That is their last step, so the change
is in effect even then. `user create` only warns. A node never lowers the segment count, which a later sender may have read earlier.

**Test.** `reports/rebuild_forgets_user_changes`, `KeepsAChangeOfUsersOnceItIsMirrored`, and
`test_withdrawal_of_access_fails_until_it_would_survive_a_rebuild`.

**Cost.** These commands read all memberships, and wait for one sync; not timed. With three nodes left they exit with an error after 10 s.
