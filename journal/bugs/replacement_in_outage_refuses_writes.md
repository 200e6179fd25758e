# Writes are refused for 0.1 s when a node stalls for over 15 s in a site outage (open)

**Found** on separate machines, at 600,000 row changes/s with a site cut off. Each of the three stalls that lasted over 15 s, and none of the others, was followed about 15 s after its start by a refusal of 0.1 s.
It concerned one or two of the stalled node's 40 segments, and named one healthy node of its site for each. 9,824 transactions were refused, and the load generator reconnected for each, which cost more than the refusals.

**Guess.** The controller replaces a silent node's copies after that time. The new voter counts as unusable until its first acknowledgement, so the next set of voters has three copies and nothing stalled.

**Not reproduced.** Three simulated versions passed: nine data nodes with log nodes and a stall of 25 s; the same with commits to all 60 segments; and with frames as rare as at 600 nodes. So there is no test yet.
