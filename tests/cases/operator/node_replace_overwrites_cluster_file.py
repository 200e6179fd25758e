#!/usr/bin/python3
"""`node replace` ends by writing back the cluster file as it was at its start, which discards every edit since.

While it waits for its new node, the operator runs `node add` for another site. Expected: the cluster file has both new
nodes afterwards. The control runs `node add` after the replacement has ended.
"""
import os
import subprocess

from harness import run_case, wait_until


def add_node(cluster):
    cluster.check_command("node", "add", "storage-b3", "--site", "b", "--host", cluster.allocate_host(),
                          "--metrics-port", "7412")
    cluster.deploy_processes("storage-b3")


def find_fault(cluster, is_control):
    cluster.create_cluster(storage_settings=f'metrics_host = "{cluster.subnet}.200"')
    command = [cluster.binary, "node", "replace", "storage-a1", "storage-a3", "--host", cluster.allocate_host(),
               "--dir", cluster.admin_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as replacement:
        try:
            print(replacement.stdout.readline(), end="")
            if not is_control:
                add_node(cluster)
            cluster.deploy_processes("storage-a3")
            if not wait_until(lambda: replacement.poll() is not None, 60) or replacement.returncode != 0:
                raise RuntimeError(f"expected exit status 0 from `node replace`, got {replacement.returncode}")
        finally:
            replacement.kill()
    if is_control:
        add_node(cluster)
    with open(os.path.join(cluster.admin_directory, "cluster.toml")) as file:
        if "storage-b3" in file.read():
            return None
    return f"storage-b3 runs, and `node drain` says: {cluster.run_command('node', 'drain', 'storage-b3').stderr}"


if __name__ == "__main__":
    run_case(find_fault)
