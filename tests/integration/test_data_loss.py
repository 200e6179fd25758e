"""The runbook's "Commits are missing" on real processes: every storage disk is restored from one snapshot."""

import shutil

import psycopg
import pytest

from harness import run_hexad, wait_until
from test_old_disks import (ROW_COUNT, create_accounts, expect_version, get_data_directory, restore_snapshot,
                            update_accounts)

CONSENT_ADVICE = "would discard every commit after LSN"


def take_snapshot_of_every_node(cluster):
    """Stops the nodes meanwhile, so that the snapshots are of one moment."""
    cluster.kill_processes("storage")
    for node in cluster.list_names("storage"):
        shutil.copytree(get_data_directory(cluster, node), cluster.directory / node / "snapshot")
    cluster.start_processes("storage")
    cluster.wait_until_healthy()


def restore_and_salvage_every_node(cluster):
    """Without the salvage, a node whose WAL is behind the position that a controller has saved counts as lost."""
    cluster.cut_power("storage")
    for node in cluster.list_names("storage"):
        restore_snapshot(cluster, node)
        run_hexad("node", "check-disk", "--dir", cluster.directory / node, "--accept-data-loss")
    cluster.start_processes("storage")


def wait_for_loss_report(cluster):
    """Returns the message of `hexad recover`, once a recovery has reported missing commits."""
    def get_report():
        result = cluster.run_command("recover", check=False)
        is_reported = CONSENT_ADVICE in result.stderr or "cannot open" in result.stderr
        return result.stderr if is_reported else None

    return wait_until(get_report, "`hexad recover` reports the loss")


def read_versions(connection, first_id=0, end_id=ROW_COUNT):
    query = f"SELECT version FROM accounts WHERE id >= {first_id} AND id < {end_id}"
    return {version for (version,) in connection.execute(query)}


def create_cluster_with_commit_after_snapshot(create_cluster):
    """The snapshots have version 1 of every row, and etcd shows the commit of version 2."""
    cluster = create_cluster(nodes_per_site=2, replicas=1, proxies=0)
    update_accounts(create_accounts(cluster), 1)
    take_snapshot_of_every_node(cluster)
    update_accounts(cluster.open_connection(), 1)
    # A switchover releases the lease, which then shows every commit.
    cluster.run_command("switchover")
    cluster.wait_until_healthy()
    return cluster


def test_restored_cluster_opens_at_the_snapshot_after_consent(create_cluster):
    cluster = create_cluster_with_commit_after_snapshot(create_cluster)
    cluster.cut_power("server")
    restore_and_salvage_every_node(cluster)
    cluster.start_processes("server")
    assert CONSENT_ADVICE in wait_for_loss_report(cluster)
    cluster.run_command("recover", "--accept-data-loss")
    expect_version(cluster, 1)
    cluster.verify_copies()


def test_writer_that_outlives_the_restore_leaves_the_prefix_usable(create_cluster):
    """It has a minimum read point that no restored copy has reached."""
    def wait_for_writer_status(predicate, description):
        cluster.wait_for_status(
            lambda status: any(server["role"] == "writer" and predicate(server) for server in status["servers"]),
            description)

    cluster = create_cluster(nodes_per_site=2, replicas=0, proxies=0)
    update_accounts(create_accounts(cluster), 1)
    take_snapshot_of_every_node(cluster)
    update_accounts(cluster.open_connection(), 1)
    wait_for_writer_status(lambda writer: writer["min_read_point"] == writer["durable_lsn"], "no snapshot holds redo")
    restore_and_salvage_every_node(cluster)
    wait_for_writer_status(lambda writer: not writer["unreachable_nodes"], "the writer reaches every node")
    cluster.cut_power("server")
    cluster.start_processes("server")
    assert CONSENT_ADVICE in wait_for_loss_report(cluster)
    cluster.run_command("recover", "--accept-data-loss")
    expect_version(cluster, 1)


def test_recover_does_not_call_a_volume_without_copies_open(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, proxies=0)
    cluster.kill_processes("storage")
    cluster.wait_for_status(lambda status: status["writer"] and not status["is_writable"], "writes are refused")
    result = cluster.run_command("recover", check=False)
    assert result.returncode == 1 and "The volume is open" not in result.stdout


@pytest.mark.parametrize("is_promoted", [True, False])
def test_snapshot_of_discarded_commits_never_shows_the_opened_log(create_cluster, is_promoted):
    """A transaction on a replica has read a discarded commit. Another session then caches the pages without it."""
    cluster = create_cluster_with_commit_after_snapshot(create_cluster)
    writer = cluster.wait_for_writer()
    replica, = set(cluster.list_names("server")) - {writer}
    reader = cluster.open_connection(replica)
    wait_until(lambda: read_versions(reader) == {2}, "the replica shows the commit")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert read_versions(reader, end_id=ROW_COUNT // 2) == {2}

    cluster.pause_processes(replica)
    cluster.cut_power(writer)
    restore_and_salvage_every_node(cluster)
    if is_promoted:
        cluster.resume_processes(replica)
    else:
        cluster.start_processes(writer)
    assert CONSENT_ADVICE in wait_for_loss_report(cluster)
    cluster.run_command("recover", "--accept-data-loss")
    cluster.resume_processes(replica)

    def shows_opened_log():
        try:
            with cluster.open_connection(replica) as connection:
                return read_versions(connection) == {1}
        except psycopg.OperationalError:
            return False

    wait_until(shows_opened_log, "a new session on the replica shows the opened log")
    with pytest.raises(psycopg.Error):
        pytest.fail(f"the snapshot of version 2 shows {read_versions(reader, first_id=ROW_COUNT // 2)}")
