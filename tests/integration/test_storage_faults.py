"""Lost, stalled and slow storage nodes and sites, under load."""

import os
import re

import psycopg
import pytest

from harness import wait_until

MEBIBYTE = 1 << 20


def write_redo(cluster, byte_count):
    """Sends about `byte_count` bytes of redo for each of the six copies. Large random values cost little CPU."""
    value_bytes = 256 << 10
    upsert = "INSERT INTO blobs VALUES (%s, %b) ON CONFLICT (id) DO UPDATE SET value = excluded.value"
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS blobs (id int PRIMARY KEY, value bytea)")
        for index in range(byte_count // value_bytes):
            connection.execute(upsert, (index % 64, os.urandom(value_bytes)))


def wait_until_copies_catch_up(cluster):
    """Waits until every copy has what the most advanced copy of its segment has now."""
    def list_scls(status):
        return [[copy["scl"] for copy in segment["copies"] if not copy["log_only"]] for segment in status["segments"]]

    def has_caught_up(status):
        return status["segments"] and all(min(scls) >= target for scls, target in zip(list_scls(status), targets))

    targets = [max(scls) for scls in list_scls(cluster.get_complete_status())]
    cluster.wait_for_status(has_caught_up, "copies catch up")


def test_paused_node_fills_its_holes(create_cluster, start_load):
    # With two nodes per site, no other node can take over the paused node's copies.
    cluster = create_cluster(nodes_per_site=2)
    load = start_load(cluster.dsn)
    cluster.pause_processes("storage-a1")
    # More than the writer and the kernel queue for a stalled node.
    write_redo(cluster, 40 * MEBIBYTE)
    load.wait_for_commits(3)
    cluster.resume_processes("storage-a1")
    wait_until_copies_catch_up(cluster)
    load.finish_without_failures()
    assert "hexad_storage_gossip_bytes_total 0\n" not in cluster.fetch_metrics("storage-a1")
    cluster.verify_copies()


def test_failed_relays_fail_no_commit(create_cluster, start_load):
    # By the hashes of their names, storage-a1 and storage-a4 are a relay group, and so are storage-c1 and storage-c2.
    cluster = create_cluster(nodes_per_site=4, settings={"server.min_relayed_node_count": 1})
    load = start_load(cluster.dsn)

    def interrupt_group(names, inject_fault, end_fault):
        """Returns True if the writer has lost the group's relay. On a slow machine it may not have had one yet."""
        inject_fault(*names)
        load.wait_for_commits(2)
        end_fault(*names)
        cluster.wait_until_healthy()
        wait_until_copies_catch_up(cluster)
        ports = "|".join(str(cluster.get_process_config(name)["port"]) for name in names)
        return re.search(rf"lost the relay \S+:({ports}):", cluster.read_log("server-a1")) is not None

    wait_until(lambda: interrupt_group(["storage-a1", "storage-a4"], cluster.pause_processes, cluster.resume_processes),
               "a paused relay is replaced")
    wait_until(lambda: interrupt_group(["storage-c1", "storage-c2"], cluster.kill_processes, cluster.start_processes),
               "a killed relay is replaced")
    load.finish_without_failures()
    cluster.verify_copies()


def test_partitioned_site_fails_no_commit(create_cluster, start_load):
    cluster = create_cluster(netns=True, nodes_per_site=4)
    load = start_load(cluster.dsn)
    cluster.partition_site("c")
    cluster.wait_for_status(lambda status: status["log_only_copy_count"] > 0, "the site counts as lost")
    load.wait_for_commits(3)
    cluster.heal_partitions()
    cluster.wait_until_healthy()
    load.wait_for_commits(2)
    load.finish_without_failures()
    assert cluster.get_complete_status()["writer"] == "server-a1"
    cluster.verify_copies()


@pytest.mark.parametrize("restart_writer", [False, True], ids=["same_writer", "writer_restarts"])
def test_site_and_node_lost(create_cluster, start_load, restart_writer):
    cluster = create_cluster(netns=True)
    load = start_load(cluster.dsn)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE refused (id int PRIMARY KEY)")
    lost_node = cluster.list_copy_nodes(0, "b")[0]
    # Repair would otherwise end the refusal before the test has seen it.
    cluster.pause_processes("controller")
    cluster.partition_site("c")
    load.wait_for_commits(2)

    cluster.wipe_processes(lost_node)
    cluster.wait_for_status(lambda status: status["writer"] and not status["is_writable"], "writes are refused")
    with pytest.raises(psycopg.errors.CannotConnectNow):
        connection.execute("INSERT INTO refused VALUES (1)")
    assert connection.execute("SELECT sum(balance) FROM accounts").fetchone() == (0,)
    assert lost_node in cluster.run_command("status").stdout

    if restart_writer:
        cluster.kill_processes("server-a1")
        cluster.start_processes("server-a1")
    cluster.resume_processes("controller")
    load.wait_for_commits()
    load.finish_and_verify()
    assert cluster.open_connection().execute("SELECT count(*) FROM refused").fetchone() == (0,)

    cluster.heal_partitions()
    cluster.start_processes(lost_node)
    cluster.verify_copies()


def test_wiped_site_returns_to_six_copies(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    old_members = set(cluster.run_command("member", "list").stdout.splitlines())
    cluster.wipe_processes("site-c")
    cluster.wait_for_status(lambda status: status["min_live_copies"] == 4, "the site is down")
    cluster.start_processes("site-c")
    cluster.wait_until_healthy()
    load.wait_for_commits()
    load.finish_without_failures()
    cluster.verify_copies()

    members = set(cluster.run_command("member", "list").stdout.splitlines())
    assert len(members) == 9
    assert sorted(member.split("\t")[1] for member in members - old_members) == cluster.list_names("etcd", "c")
    # The rebuilt site must now complete the quorum.
    cluster.kill_processes("site-a")
    cluster.wait_for_writer(excluded_name="server-a1")
    assert cluster.open_connection().execute("SELECT sum(balance) FROM accounts").fetchone() == (0,)


def test_replace_all_six_copies(create_cluster, start_load):
    cluster = create_cluster(nodes_per_site=4)
    load = start_load(cluster.dsn)
    original_ids = {copy["id"] for copy in cluster.get_complete_status()["segments"][0]["copies"]}

    def replace_next_copy():
        """Returns the copy's former node, or None if rebalancing onto a wiped node has moved the copy first."""
        copies = [copy for copy in cluster.get_complete_status()["segments"][0]["copies"] if not copy["log_only"]]
        node = max(copies, key=lambda copy: copy["id"] in original_ids)["node"]
        result = cluster.run_command("copy", "replace", 0, node, check=False)
        assert result.returncode == 0 or f"has no full voter on node {node}" in result.stderr, result.stderr
        return node if result.returncode == 0 else None

    for _ in range(6):
        node = wait_until(replace_next_copy, "a copy of segment 0 is replaced")
        cluster.wipe_processes(node)
        cluster.start_processes(node)
        cluster.wait_for_status(
            lambda status: all(copy["node"] != node or copy["state"] == "ready"
                               for segment in status["segments"] for copy in segment["copies"]),
            f"the lost copies of {node} are rebuilt")
        cluster.wait_until_healthy()
    load.finish_without_failures()
    assert not original_ids & {copy["id"] for copy in cluster.get_complete_status()["segments"][0]["copies"]}
    cluster.verify_copies()


@pytest.mark.parametrize("target", ["storage-a1", "site-c"])
def test_long_stall_leaves_writer_memory_level(create_cluster, start_load, target):
    settings = {"server.replica_backlog": "4MiB", "storage.max_redo_age": "2s", "storage.retained_wal_size": "16MiB"}
    cluster = create_cluster(nodes_per_site=2, cache_size="16MiB", settings=settings)
    load = start_load(cluster.dsn, accounts=300_000, distribution="uniform")
    cluster.pause_processes(target)
    write_redo(cluster, 40 * MEBIBYTE)
    load.wait_for_commits(3)
    old_status, old_resident_bytes = cluster.get_complete_status(), cluster.get_resident_bytes("server-a1")
    write_redo(cluster, 80 * MEBIBYTE)
    load.wait_for_commits(10)
    status, resident_bytes = cluster.get_complete_status(), cluster.get_resident_bytes("server-a1")

    def get_increase(key):
        return status[key] - old_status[key]

    redo_bytes_per_copy = get_increase("redo_bytes_sent") / 6
    print(f"memory grew by {(resident_bytes - old_resident_bytes) // MEBIBYTE} MiB during "
          f"{redo_bytes_per_copy // MEBIBYTE} MiB of redo; {get_increase('page_read_requests')} requests for "
          f"{get_increase('page_reads')} page reads")
    assert resident_bytes - old_resident_bytes < redo_bytes_per_copy / 2
    assert 0 < get_increase("page_read_requests") <= 1.05 * get_increase("page_reads")

    cluster.resume_processes(target)
    wait_until_copies_catch_up(cluster)
    load.finish_without_failures()
    cluster.verify_copies()
    cluster.wait_until_materialized()


def test_backlog_is_bounded_when_materialization_is_the_bottleneck(create_cluster, start_load):
    redo_memory_bytes = 8 * MEBIBYTE
    cluster = create_cluster(nodes_per_site=2, cache_size="16MiB", settings={"storage.redo_memory": redo_memory_bytes})
    # Uniform updates of many pages make materialization write a whole page for a few records.
    load = start_load(cluster.dsn, accounts=500_000, distribution="uniform", rate=200_000, connections=64)
    target_bytes = cluster.get_complete_status()["redo_bytes_sent"] + 6 * 4 * redo_memory_bytes

    def has_written_enough():
        status = cluster.get_complete_status()
        assert max(node["backlog_bytes"] for node in status["nodes"]) <= 1.5 * redo_memory_bytes
        return status["redo_bytes_sent"] >= target_bytes

    wait_until(has_written_enough, "the redo is four times a node's memory")
    load.finish_without_failures()
    cluster.verify_copies()
