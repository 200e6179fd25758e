#!/usr/bin/python3
"""After a site outage and a node failure, a repair stays on a node without free inodes, although another is free.

Usage: learner_without_inodes_blocks_repair.py BINARY [control]
The control leaves 1,000 inodes free. Needs root.
"""
import os
import subprocess
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, require_condition, run_case

TIMEOUT_SECONDS = 120


def find_fault(is_control: bool) -> str | None:
    with Cluster(nodes_per_site=4, replica_count=0, settings=SHORT_LOG_SETTINGS) as cluster:
        voters = cluster.list_copy_nodes(site="a")
        faulty_node, intact_node = sorted(set(cluster.list_processes("storage-a")) - set(voters))
        cluster.mount_small_disks([faulty_node], 1000)
        cluster.load_rows(30)
        cluster.wait_for_materialization()
        data_directory = f"{cluster.directory}/{faulty_node}/data"
        usage = os.statvfs(data_directory)
        inode_count = usage.f_files - usage.f_ffree + (1000 if is_control else 0)
        subprocess.run(["mount", "-o", f"remount,nr_inodes={inode_count}", data_directory], check=True)
        client = CommitClient(cluster)
        # Stopping `intact_node` only makes the controller's first choice deterministic.
        cluster.run_local("stop", intact_node)
        time.sleep(1)
        cluster.run_local("kill", *cluster.list_processes("storage-c"), voters[0])
        require_condition(f"a copy on {faulty_node}", lambda: cluster.list_copies(node=faulty_node, log_only=False))
        cluster.run_local("start", intact_node)
        has_commits = client.wait_for_commits(TIMEOUT_SECONDS)
        cluster.print_status()
        return None if has_commits else f"no commit for {TIMEOUT_SECONDS} s: {client.last_error}"


run_case(find_fault)
