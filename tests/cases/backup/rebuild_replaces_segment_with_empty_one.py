"""A rebuild creates a segment anew although its disks are only absent, and the disks delete it when they return."""
import os
import shutil
import time

from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import check_setup, print_log, require_condition, run_case, wait_until

SETTINGS = ["storage.redo_memory=32MiB", "storage.page_cache_size=8MiB"]
FLAGS = {"nodes_per_site": 4, "segments": 2, "replicas": 1, "proxies": 0, "etcd_members": 3, "cache_size": "64MiB"}
ROW_COUNT = 20000


def list_copy_nodes(cluster, segment):
    return {copy["node"] for copy in cluster.list_copies(segment)}


def count_rows(cluster):
    return cluster.try_statement("SELECT count(note) FROM payments", connect_timeout=2)


def find_fault(is_control):
    with LocalCluster(format_up_arguments(SETTINGS, **FLAGS)) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
            connection.execute(
                f"INSERT INTO payments SELECT id, repeat('x', 200) FROM generate_series(1, {ROW_COUNT}) id")
        # The status then lists the copies, and the nodes have the segment count.
        time.sleep(12)
        nodes = sorted(list_copy_nodes(cluster, 1))
        check_setup(not list_copy_nodes(cluster, 0) & set(nodes), "expected segments 0 and 1 on different nodes")

        # The nodes of segment 1 start without their mounts. The control lets them do so only after etcd's loss.
        cluster.run_local("stop", *nodes)
        for node in nodes:
            os.rename(cluster.get_data_directory(node), cluster.get_data_directory(node) + ".disk")
        if not is_control:
            cluster.run_local("start", *nodes)
            require_condition("six registrations", lambda: all("directory is empty" in cluster.read_log(node)
                                                               for node in nodes))
            time.sleep(2)
        cluster.run_local("kill", "all")
        cluster.run_local("wipe", "etcd")
        rebuild = cluster.run_command("metadata", "rebuild", "--timeout", 10, check=False)
        print_log(f"exit {rebuild.returncode}:", (rebuild.stdout + rebuild.stderr).strip())

        cluster.run_local("kill", "storage")
        for node in nodes:
            shutil.rmtree(cluster.get_data_directory(node))
            os.rename(cluster.get_data_directory(node) + ".disk", cluster.get_data_directory(node))
        if rebuild.returncode != 0:
            # The command starts the storage nodes only together with etcd.
            cluster.run_local("wipe", "etcd")
            cluster.run_command("metadata", "rebuild")
        cluster.run_local("start", "all", check=False)
        wait_until(lambda: count_rows(cluster) == ROW_COUNT, 30, interval=1)
        row_count = count_rows(cluster)
        deleting_nodes = [node for node in nodes if "deleting copy" in cluster.read_log(node)]
        print_log(cluster.get_status_text().splitlines()[0])
    if row_count != ROW_COUNT:
        return f"expected row_count={ROW_COUNT}, but {len(deleting_nodes)} disks deleted their copy: {row_count}"


run_case(find_fault)
