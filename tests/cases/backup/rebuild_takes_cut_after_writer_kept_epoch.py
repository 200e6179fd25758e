#!/usr/bin/python3
"""A writer keeps its epoch through a rollback, and a rebuild then takes a controller's cut of the abandoned history.

That cut voids acknowledged commits of the current history. A paused writer stands for a restored memory image.
Usage: rebuild_takes_cut_after_writer_kept_epoch.py BINARY [control]. The control empties the controllers in the
rollback.
"""
import re
import shutil
import subprocess

from backup_support import create_cluster
from cases.support.script import check_setup, print_log, run_case, wait_until

ROW_COUNT = 200


def count_rows(cluster):
    return cluster.try_statement("SELECT count(*) FROM payments", connect_timeout=2)


def list_epochs(cluster, server):
    return re.findall(r"opened epoch (\d+) at the cut", cluster.read_log(server))


def find_fault(is_control):
    with create_cluster() as cluster:
        writer = cluster.get_status()["writer"]
        successor = next(server["name"] for server in cluster.get_status()["servers"] if server["name"] != writer)
        cluster.open_connection().execute("CREATE TABLE payments (id int PRIMARY KEY)")
        epochs = list_epochs(cluster, writer)
        cluster.run_local("stop", successor)
        cluster.run_local("pause", writer)
        for target in ("controller", "storage", "etcd"):
            cluster.run_local("stop", target)
        disks = [*cluster.directory.glob("storage-*/data"), *cluster.directory.glob("etcd-*/data")]
        for disk in disks:
            subprocess.run(["cp", "-a", disk, disk.with_name("snapshot")], check=True)

        # The abandoned history has a failover, and a short outage of etcd.
        for target in ("etcd", "storage", "controller", successor):
            cluster.run_local("start", target)
        check_setup(wait_until(lambda: list_epochs(cluster, successor), 60), "expected a failover")
        connection = cluster.open_connection(successor, timeout=60)
        check_setup(wait_until(lambda: connection.execute("SHOW in_hot_standby").fetchone()[0] == "off", 60),
                    "expected in_hot_standby=off")
        connection.execute("INSERT INTO payments VALUES (-1)")
        cluster.run_local("pause", "etcd")
        check_setup(wait_until(lambda: len(list(cluster.directory.glob("controller-*/data/witness"))) == 3, 30),
                    "expected witness_file_count=3")

        cluster.run_local("kill", "--power-loss", successor, "controller", "storage", "etcd")
        for disk in disks:
            shutil.rmtree(disk)
            disk.with_name("snapshot").rename(disk)
        # While they are down, the writer cannot overwrite the controllers' records.
        if is_control:
            for path in cluster.directory.glob("controller-*/data/witness"):
                path.unlink()
        for target in ("etcd", "storage"):
            cluster.run_local("start", target)
        cluster.run_local("resume", writer)
        with cluster.open_connection(writer, timeout=60) as connection:
            check_setup(wait_until(lambda: cluster.try_statement("INSERT INTO payments VALUES (0)", server=writer)
                                   == "INSERT 0 1", 60), "expected the resumed writer to commit")
            for row_id in range(1, ROW_COUNT):
                connection.execute("INSERT INTO payments VALUES (%s)", [row_id])
        check_setup(list_epochs(cluster, writer) == epochs, f"expected the writer to keep epochs={epochs}")

        cluster.run_local("kill", "server")
        cluster.run_local("wipe", "etcd")
        cluster.run_local("start", "controller")
        wait_until(lambda: all(cluster.read_log(path.name).count("rebuild") for path in
                               cluster.directory.glob("controller-*")), 15)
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
