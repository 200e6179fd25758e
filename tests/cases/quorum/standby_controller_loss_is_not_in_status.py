#!/usr/bin/python3
"""`hexad status` omits lost commits that only a returning standby controller knows of.

The commits are made while etcd is down, and every storage disk is then restored from a snapshot.
Usage: standby_controller_loss_is_not_in_status.py BINARY [control]. In the control, that controller becomes active.
"""
import shutil
import subprocess
import time

from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import check_setup, print_log, require_condition, run_case, wait_until

SETTINGS = ["storage.redo_memory=32MiB", "storage.page_cache_size=8MiB"]
FLAGS = {"nodes_per_site": 2, "replicas": 0, "proxies": 0, "etcd_members": 3, "cache_size": "64MiB"}
REPORT = "acknowledged commits have been lost"
STARTUP_SECONDS = 5
WITNESS = "controller-c"
OTHER_CONTROLLERS = ["controller-a", "controller-b"]


def find_fault(is_control):
    with LocalCluster(format_up_arguments(SETTINGS, **FLAGS)) as cluster:
        writer = cluster.get_status()["writer"]

        def run_statement(statement):
            return cluster.try_statement(statement, server=writer, connect_timeout=2)

        run_statement("CREATE TABLE payments (id int)")
        cluster.run_local("kill", "etcd", *OTHER_CONTROLLERS)
        disks = list(cluster.directory.glob("storage-*/data"))
        cluster.run_local("pause", "storage")
        for disk in disks:
            subprocess.run(["cp", "-a", disk, disk.with_name("snapshot")], check=True)
        cluster.run_local("resume", "storage")
        path = cluster.directory / WITNESS / "data/witness"
        # The writer sends a new commit LSN only after a controller has saved the previous one.
        for _ in range(3):
            content = path.exists() and path.read_bytes()
            require_condition("a commit", lambda: run_statement("INSERT INTO payments VALUES (1)") == "INSERT 0 1")
            require_condition("a new witness file", lambda: path.exists() and path.read_bytes() != content)

        cluster.run_local("kill", writer, WITNESS)
        cluster.run_local("kill", "--power-loss", "storage")
        for disk in disks:
            shutil.rmtree(disk)
            disk.with_name("snapshot").rename(disk)
        cluster.run_local("start", "etcd", "storage", writer, *OTHER_CONTROLLERS)
        check_setup(wait_until(lambda: run_statement("SELECT count(*) FROM payments") == 0, 90), "expected row_count=0")
        require_condition("a new active controller",
                          lambda: cluster.get_status()["active_controller"] in OTHER_CONTROLLERS)
        if is_control:
            cluster.run_local("stop", *OTHER_CONTROLLERS)
        cluster.run_local("start", WITNESS)
        time.sleep(STARTUP_SECONDS)
        print_log("logged before any status request:", REPORT in cluster.read_log(WITNESS))
        has_report = wait_until(lambda: REPORT in cluster.get_status_text(), 10)
        result = cluster.run_command("status", "--wait", 2, check=False)
        print_log("status --wait:", result.returncode, result.stderr.strip())
        print_log("log:", [line for line in cluster.read_log(WITNESS).splitlines() if REPORT in line])
        if not has_report:
            return f"expected {REPORT!r} in `hexad status`, got:\n{cluster.get_status_text()}"


run_case(find_fault)
