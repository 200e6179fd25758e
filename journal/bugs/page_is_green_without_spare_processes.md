# The status page hid failures and showed figures that were not measured

**Found by** an independent, model-run test of the operator's tools. It covers the four `page_*` scripts in `tests/cases/operator`.

| How it showed | Cause | Fix |
|---|---|---|
| Green with all replicas, two controllers and four etcd members dead | The banner looked only at copies, and a controller polled neither etcd's members nor the other controllers | The controller probes both. The banner is amber, and names them, servers that are down or detached, and nodes that are down, low on space or have invalid pages |
| Only "Unknown" with etcd and two sites down | A failed read of etcd overrode the servers' replies | Red if the writer refuses writes, or if all servers reply and none is the writer. With a silent server it stays "Unknown", since this controller may be the one that is cut off |
| A p99 of 0 ms while writes were refused | A second without commits has the quantile 0 | "none". The charts have a bar for each sample, so such a second is a gap |
| 10 transactions a second with etcd down and no client | The writer's empty commits were counted | They are not, in `hexad status` and `hexad_commits_total` either |

A page whose controller does not reply now says how old its figures are.

**Test.** The last two tests of `tests/integration/test_status_page.py`, in Chromium. Both failed on 0.2.0.

**Cost.** Every 2 s each controller opens a TLS connection to each other controller and each etcd member. In one 20 s sample of an idle
local cluster on a busy machine, a controller used 4% of a core instead of 1%, and the etcd members 15% more than before. `ClusterStatus` has a new field.

**Not changed.** One spike still sets a chart's scale, the page links to no other controller, and a refresh clears a text selection.
