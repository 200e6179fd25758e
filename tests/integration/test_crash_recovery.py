"""Crashes under load. The load checks that acknowledged transactions survive, and that no transaction is torn."""

import random
import time

import pytest

from harness import wait_until

CRASH_COUNT = 4


@pytest.mark.parametrize("target, replica_count", [("writer", 0), ("writer", 2), ("all", 2)])
def test_repeated_crashes_lose_nothing(create_cluster, start_load, target, replica_count):
    cluster = create_cluster(replicas=replica_count, settings={"storage.max_redo_age": "1s"})
    load = start_load(cluster.dsn, rate=20_000)
    for _ in range(CRASH_COUNT):
        time.sleep(random.random())
        cluster.kill_processes(target)
        cluster.start_processes("all")
        load.wait_for_commits()
    assert load.finish_and_verify()["lost_connections"] >= CRASH_COUNT
    cluster.verify_copies()


def test_crash_during_recovery_loses_nothing(create_cluster, start_load):
    cluster = create_cluster(replicas=0, nodes_per_site=2)
    load = start_load(cluster.dsn)
    # The last records reach only three copies, so the next recovery fences those, keeps the tail, and cannot finish.
    stalled_nodes = ["storage-b2", "storage-c1", "storage-c2"]
    cluster.pause_processes(*stalled_nodes)
    cluster.wait_for_status(lambda status: status["writer"] and not status["is_writable"], "writes are refused")
    cluster.kill_processes("server-a1")
    cluster.start_processes("server-a1")
    cluster.wait_for_status(lambda status: status["servers"][0]["role"] == "recovering", "the recovery has begun")
    wait_until(lambda: "has no write quorum" in cluster.read_log("server-a1"), "the recovery waits for the tail")
    cluster.kill_processes("server-a1")
    cluster.resume_processes(*stalled_nodes)
    cluster.start_processes("server-a1")
    load.wait_for_commits()
    load.finish_and_verify()
    cluster.verify_copies()
