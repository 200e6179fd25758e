#!/usr/bin/python3
"""A server's process.toml lists no storage node, so its session limit leaves no descriptors for their connections.

Usage: NAME.py BINARY [control]. The control lists no further nodes.
"""
# xfail: known issue
import re
import resource

from harness import Cluster, check_result, run_case, wait_until

DESCRIPTOR_LIMIT = 1024
DESCRIPTORS_PER_NODE = 3


def read_session_limits(cluster: Cluster) -> list[str]:
    return re.findall(r"RLIMIT_NOFILE\) allows only (\d+)", "\n".join(cluster.read_log_lines("server-c1")))


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    cluster.create_cluster()
    for index in range(3, 3 if is_control else 150):
        cluster.define_process(f"storage-a{index}")
    check_result(cluster.write_cluster_file())
    cluster.stop_processes("server-c1")
    cluster.deploy_processes("server-c1")
    assert wait_until(lambda: len(read_session_limits(cluster)) == 2, 60)
    session_limit = int(read_session_limits(cluster)[1])
    node_count = len(cluster.list_names("storage"))
    if session_limit + DESCRIPTORS_PER_NODE * node_count <= DESCRIPTOR_LIMIT:
        return None
    return f"the server allows {session_limit} sessions with {node_count} nodes and {DESCRIPTOR_LIMIT} descriptors"


if __name__ == "__main__":
    run_case(find_fault)
