#!/usr/bin/python3
"""A cold backup of every directory is refused unless the hosts reboot, and `status` names no way to open it (M7).

Expected: the backup opens, or the first line of `status` names the restart marker. The control removes the markers.
"""
import shutil
import time

from harness import insert_rows, run_case


def stop_cluster(cluster):
    cluster.kill_processes(*cluster.list_names("server"), *cluster.list_names("controller"))
    cluster.stop_processes(*cluster.list_names("storage"))
    cluster.kill_processes(*cluster.list_names("etcd"))
    time.sleep(1)


def find_fault(cluster, is_control):
    cluster.create_cluster()
    names = cluster.list_names("storage") + cluster.list_names("etcd")
    insert_rows(cluster.open_connection(), 0, 1000)
    stop_cluster(cluster)
    for name in names:
        shutil.copytree(cluster.get_directory(name), cluster.get_directory(name) + ".backup")
    for name in cluster.tables:
        cluster.start_process(name)
    cluster.check_command("status", "--wait", "60")
    insert_rows(cluster.open_connection(), 1000, 1000)
    stop_cluster(cluster)
    for name in names:
        shutil.rmtree(cluster.get_directory(name))
        shutil.move(cluster.get_directory(name) + ".backup", cluster.get_directory(name))
        if is_control:
            cluster.remove_marker(name)
    for name in cluster.tables:
        cluster.start_process(name)
    if cluster.is_healthy(20):
        return None
    wait = cluster.get_status()["wait"]
    return None if "marker" in wait else f"the backup does not open, and status says: {wait}"


if __name__ == "__main__":
    run_case(find_fault)
