# Some nodes kept a removed user in their mirrored records

**Found by** `test_rebuild_after_the_loss_of_etcd_and_a_site_keeps_every_commit`, which timed out once in 15 runs on a busy machine.

**Symptom.** After `hexad user create` and `hexad user remove`, a node's `mirrored_records` had the user for good. If the removal had been interrupted before it reached
any node, a rebuild of etcd brought the user back.

**Cause.** The command ends once four nodes have its change, and leaves the rest to the servers. A server reads the users once a second, and sent them only if they differed from
its last read. It saw no difference if the user existed only between two reads.

**Fix.** The records now include the list of user changes, whose count rises with each.

**Test.** `RebuildTest.MirrorsTheRemovalOfAUserThatExistedOnlyBetweenTwoRounds`. That list keeps a removed user's name, so the test on real processes now looks for the user's key.

**Cost.** None beyond that list.
