#!/usr/bin/python3
"""`hexad copy replace` waits forever once a drain of the target has made the controller abandon the move.

Usage: abandoned_move_blocks_copy_replace.py BINARY [control]
The control drains no node.
"""
import subprocess
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, require_condition, run_case, wait_until

TIMEOUT_SECONDS = 45


def find_fault(is_control: bool) -> str | None:
    settings = (*SHORT_LOG_SETTINGS, "storage.repair_rate_under_load=2MiB")
    with Cluster(nodes_per_site=3, replica_count=0, settings=settings) as cluster:
        voters = cluster.list_copy_nodes(site="a")
        spare_node = (set(cluster.list_processes("storage-a")) - set(voters)).pop()
        copy_id = cluster.list_copies(node=voters[0])[0]["id"]
        cluster.load_rows(20)
        cluster.wait_for_materialization()
        CommitClient(cluster)
        with subprocess.Popen([cluster.binary, "copy", "replace", "0", voters[0], "--dir", cluster.directory],
                              text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
            try:
                require_condition(f"a copy on {spare_node}", lambda: cluster.list_copies(node=spare_node))
                if not is_control:
                    cluster.run_command("node", "drain", spare_node)
                    time.sleep(2)
                    cluster.run_command("node", "drain", spare_node, "--cancel")
                if wait_until(lambda: command.poll() is not None, TIMEOUT_SECONDS):
                    output = command.stdout.read()
                    if command.returncode == 0:
                        return f"{voters[0]} still has its copy" if cluster.list_copies(id=copy_id) else None
                    return None if not is_control and "has abandoned the move" in output else output
            finally:
                command.kill()
            cluster.print_status()
            return f"the command still waits after {TIMEOUT_SECONDS} s: {command.stdout.read().splitlines()[-1]}"


run_case(find_fault)
