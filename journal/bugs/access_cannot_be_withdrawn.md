# A user could not be removed, and the password `a` was accepted

**Found by** a model-run trial of the product as a new user.

**Cause.** There was no command. A password change left open sessions running, and nothing checked a password's length.

**Fix.** `hexad user remove`. Deleting the key in etcd is not enough:

| Case | What happens with only a deletion | What is done |
|---|---|---|
| The name is created again between two reads of a server | The old sessions continue | Each user has a random id, and a session belongs to name and id |
| The user is `hexad` | The next start of a controller creates it again, with its first password | That key keeps a tombstone |
| It is the last user | Logins wait 8 s for a new cluster's first user, and get 57P03 | The tombstone shows that the cluster is not new |
| A server cannot reach etcd | It keeps its last users, so that logins survive an outage | The command also calls every server. A read that began earlier cannot restore the user |
| A login is under way | Its session starts after the sweep | The session registers first, and then checks its user |
| `user password` runs concurrently | Its unconditional write restores the user | Every update compares the key's revision |

Ending all sessions of a server that has not read etcd for some time would also cover one that the command cannot reach.
It was rejected, because commits and reads are promised to continue without etcd.

A new password needs 12 characters, before and after SASLprep, which drops some characters and expands others. A zero byte is
refused: HMAC pads its key with zeros, so `a` followed by eleven of them is `a`. `hexad init` cannot tell an edited
`admin/password` from one that 0.2 wrote, so it starts to enforce the length once both password files have passed.

**Tests.** `UserRemoval.*`, `NewPassword.*`, `ClusterStoreTest.*Removed*`,
`ClusterDirectoryTest.RefusesShortPasswordUnlessAnEarlierReleaseSetIt` and `tests/integration/test_user_removal.py`.
