#!/usr/bin/python3
"""A member that is replaced under a new name while it has no identity keeps its record, and rejoins as an extra voter.

The control leaves out the first `member replace`, under the old name.
"""
from harness import check_result, run_case, wait_until


def find_fault(cluster, is_control):
    cluster.create_cluster()
    cluster.kill_processes("etcd-c1")
    cluster.remove_marker("etcd-c1")
    if not is_control:
        # The operator expects the host to return with a new disk.
        cluster.check_command("member", "replace", "etcd-c1")
    # It does not return, so another host with another name replaces it.
    del cluster.tables["etcd-c1"]
    cluster.define_process("etcd-c2")
    check_result(cluster.write_cluster_file())
    cluster.check_command("member", "replace", "etcd-c2")
    cluster.deploy_processes("etcd-c2")
    cluster.check_command("status", "--wait", "40")
    expected_voters = cluster.list_voters()

    cluster.start_process("etcd-c1")
    wait_until(lambda: not cluster.is_running("etcd-c1") or cluster.list_voters() != expected_voters, 20)
    wait_until(lambda: "(not started)" not in dict(cluster.list_voters()), 10)
    voters = cluster.list_voters()
    print(cluster.read_log_lines("etcd-c1")[-2:])
    if voters == expected_voters:
        return None
    print(cluster.run_command("status").stdout)
    return f"expected the former host to be refused and {len(expected_voters)} voters, got {voters}"


if __name__ == "__main__":
    run_case(find_fault)
