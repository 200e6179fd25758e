#!/usr/bin/python3
"""After the tables of a lost site's etcd members are deleted, etcd never starts again after a power loss.

Expected: six intact members of nine elect a leader once the three others are declared lost, or `init` refuses the file.
The control keeps the tables.
"""
import os
import shutil
import time

from harness import run_case, wait_until


def find_fault(cluster, is_control):
    cluster.create_cluster(members_per_site=3)
    lost_members = cluster.list_names("etcd-c")
    cluster.kill_processes(*lost_members)
    if not is_control:
        for name in lost_members:
            del cluster.tables[name]
        if cluster.write_cluster_file().returncode != 0:
            return None
        for name in cluster.tables:
            shutil.copy(os.path.join(cluster.admin_directory, name, "process.toml"), cluster.get_directory(name))
        print("healthy before the power loss:", cluster.is_healthy(15))
    survivors = [name for name in cluster.tables if name not in lost_members]
    cluster.kill_processes(*survivors)
    time.sleep(1)
    for name in survivors:
        if name.startswith(("etcd", "storage")):
            cluster.remove_marker(name)
        cluster.start_process(name)
    time.sleep(3)
    print(cluster.run_command("node", "declare-lost", *lost_members).stderr, end="")
    if wait_until(lambda: cluster.get_status()["is_writable"], 40):
        return None
    return f"no writes 40 s after the start of six intact members; status says: {cluster.get_status()['wait']}"


if __name__ == "__main__":
    run_case(find_fault)
