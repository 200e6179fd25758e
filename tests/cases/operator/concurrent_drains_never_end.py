#!/usr/bin/python3
"""Two `hexad node drain` commands start together in a site of three nodes.

Expected: one finishes, and the other is refused ("add a node first"). The control runs them in turn.
"""
import concurrent.futures
import subprocess

from harness import insert_rows, run_case


def find_fault(cluster, is_control):
    cluster.create_cluster(nodes_per_site=3)
    insert_rows(cluster.open_connection(), 0, 1000)

    def drain_node(name):
        try:
            result = cluster.run_command("node", "drain", name, timeout=90)
        except subprocess.TimeoutExpired:
            return "timed out"
        if result.returncode == 0:
            return "drained"
        return "refused" if "add a node first" in result.stderr else result.stderr

    with concurrent.futures.ThreadPoolExecutor(1 if is_control else 2) as pool:
        outcomes = sorted(pool.map(drain_node, ["storage-a1", "storage-a2"]))
    return None if outcomes == ["drained", "refused"] else f"expected one drain and one refusal, got {outcomes}"


if __name__ == "__main__":
    run_case(find_fault)
