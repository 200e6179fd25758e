#!/usr/bin/python3
"""A controller or server that returns after the volume has opened does not report the commits that the volume lacks.

The commits are made while etcd is down, and every storage disk is then restored from a snapshot.
Usage: returning_process_hides_lost_commits.py BINARY [control]. The control restores no disk, and expects no report.
"""
import shutil
import subprocess

from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import check_setup, require_condition, run_case, wait_until

SETTINGS = ["storage.redo_memory=32MiB", "storage.page_cache_size=8MiB"]
FLAGS = {"nodes_per_site": 2, "replicas": 2, "proxies": 0, "etcd_members": 3, "cache_size": "64MiB"}
REPORT = "acknowledged commits have been lost"
ROW_COUNT = 20


def count_rows(cluster, server=None):
    return cluster.try_statement("SELECT count(*) FROM payments", server=server, connect_timeout=2)


def delete_witness_files(cluster):
    for path in cluster.directory.glob("controller-*/data/witness"):
        path.unlink()


def has_report(cluster, is_control):
    """Waits for the report or, in the control, for a healthy cluster."""
    if is_control:
        return not cluster.is_healthy(60)
    return wait_until(lambda: REPORT in cluster.get_status_text(), 30) and not cluster.is_healthy(2)


def find_fault(is_control):
    faults = []
    with LocalCluster(format_up_arguments(SETTINGS, **FLAGS)) as cluster:
        status = cluster.get_status()
        writer = status["writer"]
        replica, other_replica = (server["name"] for server in status["servers"] if server["name"] != writer)
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        cluster.run_local("stop", other_replica)
        cluster.run_local("kill", "etcd")
        disks = [] if is_control else list(cluster.directory.glob("storage-*/data"))
        cluster.run_local("pause", "storage")
        for disk in disks:
            subprocess.run(["cp", "-a", disk, disk.with_name("snapshot")], check=True)
        cluster.run_local("resume", "storage")
        for row_id in range(ROW_COUNT):
            require_condition("a commit", lambda: cluster.try_statement(
                f"INSERT INTO payments VALUES ({row_id}) ON CONFLICT DO NOTHING", server=writer).startswith("INSERT"))
        require_condition("a current replica", lambda: count_rows(cluster, replica) == ROW_COUNT)
        # The writer sends a new commit LSN only after a controller has saved the previous one.
        paths = [directory / "data/witness" for directory in cluster.directory.glob("controller-*")]
        for _ in range(2):
            contents = [path.exists() and path.read_bytes() for path in paths]
            cluster.try_statement("UPDATE payments SET id = id WHERE id = 0", server=writer)
            require_condition("new witness files", lambda: all(
                path.exists() and path.read_bytes() != content for path, content in zip(paths, contents)))

        cluster.run_local("pause", replica)
        cluster.run_local("kill", writer, "controller")
        cluster.run_local("kill", "--power-loss", "storage")
        for disk in disks:
            shutil.rmtree(disk)
            disk.with_name("snapshot").rename(disk)
        cluster.run_local("start", "etcd", "storage", writer, other_replica)
        expected_row_count = ROW_COUNT if is_control else 0
        check_setup(wait_until(lambda: count_rows(cluster, writer) == expected_row_count, 90),
                    f"expected row_count={expected_row_count}")

        cluster.run_local("start", "controller")
        if not is_control:
            if not has_report(cluster, is_control):
                faults.append("the controllers have not reported the loss")
            cluster.run_local("stop", "controller")
            delete_witness_files(cluster)
            cluster.run_local("start", "controller")
            require_condition("an active controller", lambda: cluster.get_status()["active_controller"])
            check_setup(REPORT not in cluster.get_status_text(), "expected no report without the witness files")
        cluster.run_local("resume", replica)
        if has_report(cluster, is_control) == is_control:
            faults.append(f"expected has_report={not is_control} after the replica's return")
    return "; ".join(faults)


run_case(find_fault)
