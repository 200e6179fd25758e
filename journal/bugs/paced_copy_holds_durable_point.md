# A paced copy held the durable point until writes stopped

**Found** on separate machines, at 600,000 row changes/s. A data node stalled from 3 s before a site was cut off until 4 s after. VDL then stood still for 22 s, although no stall
lasted over 10 s. The undistributed redo reached its limit, and [failovers](large_log_tail_deposes_successors.md) made that an outage of 240 s, until the site returned. No commit was lost.

**Cause.** The writer had discarded what the node missed before the cut, since the other five copies had it. So each of its 40 copies needed a peer, and the
[connection pacer](site_return_starves_writer.md) gave urgent copies only the first turns, not more of them. That this was the cluster's cause is inferred from the test and the repeated run.

**Fix.** A copy that VDL waits for is not paced. There are few, unless a site returns while another is down.

**Test.** `SiteReturnStormTest.NodeThatWasAwayBeforeAnOutageReleasesDurablePointSoon`: VDL moves after 3.2 s, against 10.8 s. Two earlier versions of the test paused the node, and showed nothing, because
the few chunks that it missed waited in its sockets. On the cluster, VDL then followed the same stall and cut within 3 s.
