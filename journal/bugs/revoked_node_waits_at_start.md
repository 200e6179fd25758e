# A removed node could wait at its start for good

**Found by** one run of `test_removed_node_is_refused_until_it_is_added_again`: the node logged its revocation, and had not exited 60 s later.

**Cause,** from reading. A process exits only if its *first* read of the revocations is refused. A member that has not yet loaded a new revocation answers that read,
and refuses the next ones. The storage node's start repeated those without a limit.

**Fix.** A refusal during that start also ends the process.

**Test.** `StartupTest.NodeThatIsRevokedAfterAnyRequestOfItsStartEnds` revokes the node after each number of requests in turn. It showed that the first fix had
missed the last two, which register the run.
