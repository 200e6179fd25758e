#!/usr/bin/python3
"""A replica that is silent during a load leaves the node with the smallest disk exhausted after the replica is back.

The loaded rows fit on that disk above its reserve. A later site outage then refuses all commits with 53100.
The control does not pause the replica. HOLDER=snapshot opens a transaction instead of pausing the replica.
Needs root, and imports quorum/harness.py.
"""
import os
import shutil
import time

from harness import MEBIBYTE, Cluster, CommitClient, SetupError, print_log, run_case

NODE = "storage-a1"
DISK_MIB = int(os.environ.get("DISK_MIB", "400"))
LOAD_MIB = int(os.environ.get("LOAD_MIB", "230"))
NODES_PER_SITE = int(os.environ.get("NODES_PER_SITE", "2"))
SEGMENT_COUNT = int(os.environ.get("SEGMENT_COUNT", "1"))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "30"))
USES_SNAPSHOT = os.environ.get("HOLDER") == "snapshot"
STEP_COUNT = 10
SETTINGS = ("server.max_spin_duration=0us", "storage.max_spin_duration=0us",
            f"storage.redo_memory={max(1024, 2 * LOAD_MIB)}MiB")


def print_state(cluster: Cluster) -> None:
    print_log(f"{NODE} has {shutil.disk_usage(cluster.mount_points[0]).free // MEBIBYTE} of {DISK_MIB} MiB free")
    cluster.print_status()


def find_fault(is_control: bool) -> str | None:
    with Cluster(NODES_PER_SITE, SEGMENT_COUNT, settings=SETTINGS) as cluster:
        cluster.mount_small_disks([NODE], DISK_MIB)
        replica = max(server["name"] for server in cluster.get_status()["servers"] if server["role"] == "replica")
        client = CommitClient(cluster)
        with cluster.open_connection() as reader:
            if USES_SNAPSHOT and not is_control:
                reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM commits")
            elif not is_control:
                cluster.run_local("pause", replica)
            start_time = time.monotonic()
            for _ in range(STEP_COUNT):
                cluster.load_rows(LOAD_MIB // STEP_COUNT)
                time.sleep(0.6)
            time.sleep(4)
            if (elapsed_seconds := time.monotonic() - start_time) > 58:
                raise SetupError(f"elapsed_seconds={elapsed_seconds:.0f} is not below max_snapshot_age")
        cluster.run_local("resume", replica)
        time.sleep(10)
        print_state(cluster)
        cluster.run_local("kill", f"site-{replica.removeprefix('server-')[0]}")
        time.sleep(1)
        has_committed = client.wait_for_commits(TIMEOUT_SECONDS)
        print_state(cluster)
        print(*cluster.search_logs(NODE, "level is now"), sep="\n")
        if not has_committed:
            return f"expected commits with one site down, got none in {TIMEOUT_SECONDS} s: {client.last_error}"
        return client.check_acknowledged_rows()


run_case(find_fault)
