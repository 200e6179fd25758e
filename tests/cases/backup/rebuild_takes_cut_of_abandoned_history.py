#!/usr/bin/python3
"""After a rollback of the nodes and etcd, a rebuild takes a controller's cut of the abandoned history.

That cut voids acknowledged commits of the current history, so every storage node refuses to start.
Usage: rebuild_takes_cut_of_abandoned_history.py BINARY [control]. The control empties the controllers in the rollback.
"""
import re
import shutil
import subprocess

from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import check_setup, print_log, run_case, wait_until

SETTINGS = ["storage.redo_memory=32MiB", "storage.page_cache_size=8MiB"]
FLAGS = {"nodes_per_site": 2, "replicas": 0, "proxies": 0, "etcd_members": 3, "cache_size": "64MiB"}
ROW_COUNT = 200


def insert_rows(cluster, row_ids):
    with cluster.open_connection(timeout=120) as connection:
        for row_id in row_ids:
            connection.execute("INSERT INTO payments VALUES (%s)", [row_id])


def count_rows(cluster):
    return cluster.try_statement("SELECT count(*) FROM payments", connect_timeout=2)


def get_last_cut(cluster):
    return re.findall(r"opened epoch (\d+) at the cut (\S+)", cluster.read_log("server-a1"))[-1]


def find_fault(is_control):
    with LocalCluster(format_up_arguments(SETTINGS, **FLAGS)) as cluster:
        cluster.open_connection().execute("CREATE TABLE payments (id int PRIMARY KEY)")
        cluster.run_local("down")
        disks = [*cluster.directory.glob("storage-*/data"), *cluster.directory.glob("etcd-*/data")]
        for disk in disks:
            subprocess.run(["cp", "-a", disk, disk.with_name("snapshot")], check=True)

        # The abandoned history has one restart of the writer, and a short outage of etcd.
        cluster.run_local("up")
        abandoned_cut = get_last_cut(cluster)
        insert_rows(cluster, range(10))
        cluster.run_local("stop", "server")
        cluster.run_local("start", "server")
        insert_rows(cluster, range(10, 20))
        cluster.run_local("pause", "etcd")
        wait_until(lambda: len(list(cluster.directory.glob("controller-*/data/witness"))) == 3, 15)
        cluster.run_local("resume", "etcd")
        cluster.run_local("down")

        cluster.run_local("kill", "--power-loss", "all", check=False)
        for disk in disks:
            shutil.rmtree(disk)
            disk.with_name("snapshot").rename(disk)
        if is_control:
            cluster.run_local("wipe", "controller")
        cluster.run_local("up")
        check_setup(get_last_cut(cluster) == abandoned_cut, f"expected both histories to open {abandoned_cut}")
        insert_rows(cluster, range(ROW_COUNT))

        # A writer that outlived etcd would overwrite the controllers' records.
        cluster.run_local("kill", "server")
        cluster.run_local("wipe", "etcd")
        rebuild = cluster.run_command("metadata", "rebuild", check=False)
        print_log(f"exit {rebuild.returncode}:", (rebuild.stdout + rebuild.stderr).strip())
        cluster.run_local("start", "all", check=False)
        wait_until(lambda: count_rows(cluster) == ROW_COUNT or "commits have been lost" in cluster.get_status_text(),
                   60, interval=1)
        print_log(cluster.get_status_text().splitlines()[0])
        row_count = count_rows(cluster)
    if row_count != ROW_COUNT:
        return f"expected row_count={ROW_COUNT} after the rebuild, got {row_count}"


run_case(find_fault)
