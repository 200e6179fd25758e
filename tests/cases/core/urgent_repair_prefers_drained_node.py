#!/usr/bin/python3
"""In a site outage, an urgent repair uses a slow drained node, although healthy nodes hold only log-only copies.

The control stops the drained node instead of slowing it down. Needs root.
"""
import contextlib
import time

import harness
from slow_node import SlowNodeCluster

TIMEOUT_SECONDS = 45


def find_fault(is_control: bool) -> str | None:
    with SlowNodeCluster(nodes_per_site=5) as cluster, contextlib.ExitStack() as stack:
        drained_node = harness.require_condition("copies in site b", lambda: cluster.list_site_nodes("b"))[0]
        cluster.run_command("node", "drain", drained_node)
        cluster.load_rows()
        if is_control:
            cluster.run_local("stop", drained_node)
        else:
            stack.enter_context(cluster.throttle_node(drained_node))
        cluster.run_local("kill", "site-c")
        harness.require_condition("four log-only voters",
                                  lambda: len(cluster.list_copies(log_only=True, role="voter")) == 4)
        failed_node = cluster.list_site_nodes("b", log_only=False)[0]
        cluster.run_local("kill", failed_node)
        start_time = time.monotonic()
        is_repaired = harness.wait_until(lambda: cluster.is_repaired(failed_node), TIMEOUT_SECONDS)
        harness.print_log(f"is_repaired={is_repaired} after {time.monotonic() - start_time:.1f} s,",
                          f"drained_node={drained_node}:", cluster.describe_copies())
        result = cluster.try_statement("INSERT INTO items VALUES (100, '')")
        harness.print_log(result, cluster.get_status_line())
        if not is_repaired and drained_node in cluster.list_copy_nodes():
            return f"the repair still waits for drained_node={drained_node} after {TIMEOUT_SECONDS} s: {result}"
        return None


harness.run_case(find_fault)
