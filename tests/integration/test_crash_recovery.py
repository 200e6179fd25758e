"""Crashes under load. The load checks that acknowledged transactions survive, and that no transaction is torn."""

import random
import time

import pytest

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
    cluster = create_cluster(replicas=0)
    load = start_load(cluster.dsn)
    cluster.kill_processes("server-a1")
    # Without a read quorum, the next recovery raises the epoch and then cannot finish.
    stalled_nodes = cluster.list_names("storage", "b") + cluster.list_names("storage", "c")
    cluster.pause_processes(*stalled_nodes)
    cluster.start_processes("server-a1")
    cluster.wait_for_status(lambda status: status["servers"][0]["role"] == "recovering", "the recovery has begun")
    cluster.kill_processes("server-a1")
    cluster.resume_processes(*stalled_nodes)
    cluster.start_processes("server-a1")
    load.wait_for_commits()
    load.finish_and_verify()
    cluster.verify_copies()
