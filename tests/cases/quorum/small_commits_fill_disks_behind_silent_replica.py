#!/usr/bin/python3
"""While an idle replica is paused, single-row updates make all nodes low on disk space, and fail with 53100.

Usage: small_commits_fill_disks_behind_silent_replica.py BINARY [control]     (root; imports quorum/harness.py)
The control does not pause the replica. Each node has HEADROOM_MIB above its reserve, which is about 15 s of WAL.
"""
import os
import time

from harness import Cluster, SetupError, print_log, psycopg, run_case

DISK_MIB = int(os.environ.get("DISK_MIB", "1024"))
HEADROOM_MIB = int(os.environ.get("HEADROOM_MIB", "60"))
COMMITS_PER_SECOND = 1000
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "40"))
MAX_DURATION_SECONDS = 300
MIN_COMMIT_COUNT = 1.3 * HEADROOM_MIB * 2**20 / 4096  # Each commit takes one WAL block.
ROW_COUNT = 1000
SETTINGS = ("server.max_spin_duration=0us", "storage.max_spin_duration=0us")


def pause_replica(cluster):
    cluster.run_local("pause", next(server["name"] for server in cluster.get_status()["servers"]
                                    if server["role"] == "replica"))


def find_fault(is_control, hold_read_point=pause_replica):
    with Cluster(nodes_per_site=2, replica_count=1, settings=SETTINGS) as cluster:
        nodes = cluster.list_processes("storage")
        cluster.mount_small_disks(nodes, DISK_MIB)
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)")
        connection.execute("INSERT INTO accounts VALUES " + ",".join(f"({index}, 0)" for index in range(ROW_COUNT)))
        for node in nodes:
            cluster.fill_disk(node, DISK_MIB // 4 + HEADROOM_MIB)
        if not is_control:
            hold_read_point(cluster)
        commit_count, refusal_seconds, start_time = 0, set(), time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < MAX_DURATION_SECONDS:
            if elapsed_seconds >= DURATION_SECONDS and (refusal_seconds or commit_count >= MIN_COMMIT_COUNT):
                break
            try:
                connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = %s",
                                   [commit_count % ROW_COUNT])
                commit_count += 1
                time.sleep(max(0, commit_count / COMMITS_PER_SECOND - elapsed_seconds))
            except psycopg.errors.DiskFull:
                refusal_seconds.add(int(elapsed_seconds))
                time.sleep(0.1)
        cluster.print_status()
        print(*cluster.search_logs(nodes[0], "level is now"), sep="\n")
        print_log(f"commit_count={commit_count} refusal_seconds={sorted(refusal_seconds)}")
        if refusal_seconds:
            return f"expected no refusal, got 53100 in {len(refusal_seconds)} of {elapsed_seconds:.0f} seconds"
        if commit_count < MIN_COMMIT_COUNT:
            raise SetupError(f"commit_count={commit_count} is too low to fill HEADROOM_MIB={HEADROOM_MIB}")
        return None


if __name__ == "__main__":
    run_case(find_fault)
