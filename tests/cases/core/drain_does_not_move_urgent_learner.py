#!/usr/bin/python3
"""An urgent repair's learner is on a slow node. `node drain` does not move it to the site's free, healthy node.

The control kills the slow node instead of draining it. Needs root.
"""
import time

import harness
from slow_node import SlowNodeCluster

TIMEOUT_SECONDS = 30


def find_fault(is_control: bool) -> str | None:
    with SlowNodeCluster(nodes_per_site=4) as cluster:
        cluster.load_rows()
        voters = cluster.list_site_nodes("b")
        slow_node, free_node = sorted({f"storage-b{index}" for index in range(1, 5)} - set(voters))
        # Makes the choice of the learner's node deterministic.
        cluster.run_local("stop", free_node)
        with cluster.throttle_node(slow_node):
            cluster.run_local("kill", "site-c", voters[0])
            harness.require_condition(f"a learner on {slow_node}", lambda: slow_node in cluster.list_copy_nodes())
            cluster.run_local("start", free_node)
            harness.require_condition(f"{free_node} to be up", lambda: cluster.get_node(free_node)["state"] == "up")
            if not is_control:
                cluster.start_drain(slow_node)
                if cluster.wait_for_commit(TIMEOUT_SECONDS):
                    harness.print_log(cluster.describe_copies())
                    return None
                harness.print_log(cluster.describe_copies(), cluster.run_command("status").stdout)
                return f"no commit {TIMEOUT_SECONDS} s after `node drain {slow_node}`, although {free_node} is free"
        cluster.run_local("kill", slow_node)
        time.sleep(1)
        return None if cluster.wait_for_commit(TIMEOUT_SECONDS) else f"no commit after the loss of {slow_node}"


harness.run_case(find_fault)
