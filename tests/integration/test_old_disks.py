"""Storage nodes that restart on old, damaged and empty disks, or whose disks are destroyed."""

import collections
import shutil
import struct
import time

import pytest

ROW_COUNT = 500
BLOCK_BYTES = 4096
REFUSED_CLAIM = "not claiming the volume: segment"


def create_accounts(cluster):
    """Returns a connection. Every update of the table changes pages of several segments."""
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, version int, padding text)")
    with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
        for row_id in range(ROW_COUNT):
            copy.write_row([row_id, 0, "x" * 3000])
    return connection


def update_accounts(connection, commit_count):
    for _ in range(commit_count):
        connection.execute("UPDATE accounts SET version = version + 1")


def expect_version(cluster, expected_version):
    with cluster.open_connection() as connection:
        versions = collections.Counter(version for (version,) in connection.execute("SELECT version FROM accounts"))
    assert versions == {expected_version: ROW_COUNT}


def get_data_directory(cluster, name):
    return cluster.directory / name / "data"


def take_snapshots(cluster, names):
    """Pauses the processes. The other nodes must be a write quorum, or the writer rightly refuses writes."""
    def reaches_every_node(status):
        return any(server["role"] == "writer" and not server["unreachable_nodes"] for server in status["servers"])

    cluster.pause_processes(*names)
    for name in names:
        shutil.copytree(get_data_directory(cluster, name), cluster.directory / name / "snapshot")
    cluster.resume_processes(*names)
    cluster.wait_for_status(reaches_every_node, "the writer reaches every node")


def restore_snapshot(cluster, name):
    shutil.rmtree(get_data_directory(cluster, name))
    (cluster.directory / name / "snapshot").rename(get_data_directory(cluster, name))


def damage_last_wal_group(cluster, name):
    """Flips one bit. A group's header has its own WAL position at byte 8."""
    for path in sorted(get_data_directory(cluster, name).glob("wal-*"), reverse=True):
        contents = bytearray(path.read_bytes())
        for offset in reversed(range(0, len(contents), BLOCK_BYTES)):
            if struct.unpack_from("<Q", contents, offset + 8)[0] == (int(path.name[-10:]) << 32) + offset:
                contents[offset + 40] ^= 1
                path.write_bytes(contents)
                return
    pytest.fail(f"{name} has no WAL group")


def expect_no_writer(cluster):
    """Waits until a server has found no read quorum while every running node is up, and checks that this lasts."""
    def has_every_node(status):
        return (status["nodes"] and status["node_report_time"] >= cluster.last_change_time and
                all((node["state"] == "up") == bool(cluster.get_pid(node["name"])) for node in status["nodes"]))

    def has_refused_claim(_status):
        return any(REFUSED_CLAIM in cluster.read_log(name) for name in cluster.list_names("server"))

    cluster.wait_for_status(has_every_node, "the controller reaches every running node")
    cluster.wait_for_status(has_refused_claim, "a server refuses to claim the volume")
    time.sleep(2)
    assert {server["role"] for server in cluster.get_status()["servers"]}.isdisjoint({"writer", "recovering"})


@pytest.mark.parametrize("damage, damaged_nodes, stale_nodes, restarts_twice", [
    pytest.param(restore_snapshot, ["c1", "c2"], ["b1", "b2"], False, id="old_site"),
    pytest.param(damage_last_wal_group, ["c1", "c2"], ["b1", "b2"], False, id="last_wal_groups"),
    pytest.param(restore_snapshot, ["a1", "c2"], ["a2", "b1"], False, id="two_sites"),
    pytest.param(restore_snapshot, ["c1", "c2"], ["b1", "b2"], True, id="second_start"),
])
def test_recovery_waits_for_the_holders_of_commits(create_cluster, damage, damaged_nodes, stale_nodes, restarts_twice):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    damaged_nodes, stale_nodes = ([f"storage-{node}" for node in nodes] for nodes in (damaged_nodes, stale_nodes))
    holders = sorted(set(cluster.list_names("storage")) - {*damaged_nodes, *stale_nodes})
    connection = create_accounts(cluster)
    # Without a controller, etcd has no WAL position that reveals the damage.
    cluster.kill_processes("controller")
    take_snapshots(cluster, damaged_nodes)
    cluster.kill_processes(*stale_nodes)
    update_accounts(connection, 3)
    cluster.cut_power("server", *holders, *damaged_nodes)
    for node in damaged_nodes:
        damage(cluster, node)

    cluster.start_processes(*damaged_nodes, *stale_nodes)
    if restarts_twice:
        cluster.stop_processes(*damaged_nodes)
        cluster.start_processes(*damaged_nodes)
    cluster.start_processes("controller", "server")
    expect_no_writer(cluster)

    cluster.start_processes(holders[0])
    cluster.wait_for_writer()
    expect_version(cluster, 3)
    cluster.start_processes(holders[1])
    cluster.verify_copies()


@pytest.mark.parametrize("restores_etcd, has_controller", [(False, True), (True, True), (True, False)],
                         ids=["storage", "storage_and_etcd", "no_controller"])
def test_site_restored_from_a_snapshot_loses_no_commit(create_cluster, restores_etcd, has_controller):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    connection = create_accounts(cluster)
    restored_names = cluster.list_names("storage", "c") + (cluster.list_names("etcd", "c") if restores_etcd else [])
    if not has_controller:
        cluster.kill_processes("controller")
    take_snapshots(cluster, restored_names)
    cluster.kill_processes(*cluster.list_names("storage", "b"))
    update_accounts(connection, 3)
    cluster.cut_power("server", "site-c", *cluster.list_names("storage", "a"))
    for name in restored_names:
        restore_snapshot(cluster, name)

    cluster.start_processes("etcd", "server", *cluster.list_names("storage", "b"), *cluster.list_names("storage", "c"))
    cluster.start_processes("controller")
    expect_no_writer(cluster)

    cluster.start_processes("all")
    cluster.verify_copies()
    expect_version(cluster, 3)


@pytest.mark.parametrize("ending", ["holder_returns", "loss_is_accepted"])
def test_three_restored_disks_keep_the_volume_closed(create_cluster, ending):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    restored_nodes, holder = ["storage-a1", "storage-a2", "storage-b1"], "storage-b2"
    stale_nodes = ["storage-c1", "storage-c2"]
    connection = create_accounts(cluster)
    assert "The volume is open" in cluster.run_command("recover", "--accept-data-loss").stdout
    cluster.kill_processes("controller")
    update_accounts(connection, 1)
    for node in restored_nodes:
        take_snapshots(cluster, [node])
    cluster.kill_processes(*stale_nodes)
    update_accounts(connection, 3)
    # A switchover releases the lease, which then shows every commit.
    cluster.run_command("switchover")
    cluster.cut_power("server", holder, *restored_nodes)
    for node in restored_nodes:
        restore_snapshot(cluster, node)

    cluster.start_processes(*restored_nodes, *stale_nodes)
    cluster.start_processes("controller", "server")
    cluster.wait_for_status(
        lambda _: "`hexad recover --accept-data-loss`. It discards every commit after LSN"
        in cluster.run_command("status", check=False).stdout, "the status names the loss")
    result = cluster.run_command("recover", check=False)
    assert result.returncode == 1 and "would discard every commit after LSN" in result.stderr
    assert not cluster.get_status()["writer"]

    if ending == "loss_is_accepted":
        assert "is the writer" in cluster.run_command("recover", "--accept-data-loss").stdout
    cluster.start_processes(holder)
    cluster.verify_copies()
    expect_version(cluster, 1 if ending == "loss_is_accepted" else 4)


def test_damaged_wal_groups_need_consent_after_declare_lost(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    damaged_nodes, lost_nodes = cluster.list_names("storage", "a"), cluster.list_names("storage", "c")
    connection = create_accounts(cluster)
    cluster.kill_processes("controller")
    # Site b has every commit, which nothing shows to the recovery.
    update_accounts(connection, 3)
    cluster.run_command("verify")
    cluster.cut_power("server", "storage")
    for node in damaged_nodes:
        damage_last_wal_group(cluster, node)
    cluster.start_processes(*(name for name in cluster.list_names() if name not in lost_nodes))
    cluster.run_command("node", "declare-lost", *lost_nodes)

    cluster.wait_for_status(
        lambda _: "damaged last WAL groups of storage-a1, storage-a2"
        in cluster.run_command("recover", check=False).stderr, "the command names the damage")
    assert not cluster.get_status()["writer"]
    assert "is the writer" in cluster.run_command("recover", "--accept-data-loss").stdout
    expect_version(cluster, 3)


def list_site_and_node(cluster):
    """Returns site c's storage nodes, and one that has a copy of segment 0 in site a."""
    return cluster.list_names("storage", "c") + cluster.list_copy_nodes(0, "a")[:1]


def expect_writes_to_resume(cluster, load):
    load.wait_for_commits(2)
    cluster.start_processes("all")
    load.finish_and_verify()
    cluster.verify_copies()


@pytest.mark.parametrize("crashed", ["one_survivor", "every_process"])
def test_writes_resume_after_losing_a_site_and_a_node_despite_crashes(create_cluster, start_load, crashed):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    destroyed = list_site_and_node(cluster)
    survivors = cluster.list_copy_nodes(0, "b")[:1] if crashed == "one_survivor" else [
        name for name in cluster.list_names() if name not in destroyed + cluster.list_names(site="c")]
    cluster.kill_processes("site-c", *destroyed, *survivors)
    cluster.wipe_processes(*destroyed)
    cluster.start_processes(*survivors)
    expect_writes_to_resume(cluster, load)


@pytest.mark.parametrize("ending", ["nodes_return_empty", "nodes_are_declared_lost"])
def test_writes_resume_after_losing_a_site_and_a_node_in_a_power_loss(create_cluster, start_load, ending):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    destroyed = list_site_and_node(cluster)
    cluster.cut_power("all")
    cluster.wipe_processes(*destroyed)
    cluster.start_processes(*(name for name in cluster.list_names() if name not in destroyed))
    expect_no_writer(cluster)
    if ending == "nodes_return_empty":
        cluster.start_processes(*destroyed)
    else:
        cluster.run_command("node", "declare-lost", *destroyed)
    expect_writes_to_resume(cluster, load)
