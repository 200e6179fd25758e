# Writes are refused for 0.1 s when a node stalls for over 15 s in a site outage

**Found** on separate machines, at 600,000 row changes/s with a site cut off. Each of the three stalls that lasted over 15 s, and none of the others, was followed about 15 s after its start by a refusal of 0.1 s.
It concerned one or two of the stalled node's 40 segments, and named one healthy node of its site for each. 9,824 transactions were refused, and the load generator reconnected for each, which cost more than the refusals.

**Cause.** The controller replaces a silent node's copies after that time. It polls a learner every 10 ms, and promotes it as soon as it is complete. The writer could read that
membership from etcd before the learner's next status, and still had `COPY_FILLING`, which counted as unusable. The next voters then had three copies and nothing stalled.
The writer evaluates that every 100 ms, hence the duration.

The first guess, that a voter is unusable until its first acknowledgement, was wrong: one that has reported nothing counts. Three simulated versions passed, because the status always beat etcd,
and so did two stalls of 19 s among 102 real nodes. Delaying the learner's replies by a second reproduces the message exactly. A later cluster's logs confirm it: the refusal named the learner, and began 84 ms after its promotion. What delayed the status there is not known.

**Fix.** A copy that has installed a membership in which it votes is never filling, so that status is outdated for any voter. Only `COPY_FAILED` makes one unusable.

A grace period for every shortfall would have hidden this too, but would delay the refusal that I12 promises.

**Test.** `OutagePauseTest.ReplacementOfStalledCopyRefusesNoWriteWhileItsStatusIsInTransit`. Two of its four seeds failed before; in the others the replies take a relay.
