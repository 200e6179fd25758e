"""Delta files and long snapshots on real processes."""

import os
import random
import re
import time

import pytest

from harness import wait_until

NODE = "storage-a1"
SETTINGS = {"storage.max_redo_age": "1s", "storage.retained_wal_size": "0B", "server.cache_size": "4MiB"}
ROW_COUNT = 20_000


def get_metric(cluster, name):
    return float(re.search(rf"^{name} (\S+)$", cluster.fetch_metrics(NODE), re.MULTILINE)[1])


def list_delta_files(cluster):
    return sorted((cluster.directory / NODE / "data").glob("delta-*"))


def list_copy_ids(cluster):
    return {copy["id"] for segment in cluster.get_complete_status()["segments"] for copy in segment["copies"]}


class Accounts:
    """A table of about 5,000 pages, and the balances that it must have."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.balances = [0] * ROW_COUNT
        self.random = random.Random(1)
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE wallets (id int PRIMARY KEY, balance bigint, padding text)")
            with connection.cursor().copy("COPY wallets FROM STDIN") as copy:
                for account_id in range(ROW_COUNT):
                    copy.write_row((account_id, 0, "x" * 1800))
        cluster.wait_until_materialized()

    def update_rows(self, row_count):
        account_ids = self.random.sample(range(ROW_COUNT), row_count)
        with self.cluster.open_connection() as connection:
            for start in range(0, row_count, 50):
                id_list = ",".join(map(str, account_ids[start:start + 50]))
                connection.execute(f"UPDATE wallets SET balance = balance + 1 WHERE id IN ({id_list})")
        for account_id in account_ids:
            self.balances[account_id] += 1

    def write_delta_files(self):
        """Needs an open snapshot, without which the files could be materialized at any time."""
        old_files = set(list_delta_files(self.cluster))
        self.update_rows(500)
        wait_until(lambda: set(list_delta_files(self.cluster)) - old_files, "the node has written a delta file")


def read_balances(connection):
    return [balance for (balance,) in connection.execute("SELECT balance FROM wallets ORDER BY id")]


def open_snapshot(cluster, server=None):
    connection = cluster.open_connection(server)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM wallets WHERE id = 0")
    return connection


def test_sparse_updates_go_to_delta_files(create_cluster, start_load):
    cluster = create_cluster(nodes_per_site=2, replicas=0, settings=SETTINGS | {"storage.max_redo_age": "8s"})
    accounts = Accounts(cluster)
    load = start_load(cluster.dsn, accounts=100, rate=100)
    accounts.update_rows(6000)
    wait_until(lambda: get_metric(cluster, "hexad_storage_delta_file_bytes") > 50_000, "the redo is in delta files")
    load.finish_without_failures()
    cluster.cut_power("all")
    cluster.bring_up()
    assert read_balances(cluster.open_connection()) == accounts.balances
    cluster.verify_copies()


def test_snapshot_survives_a_pause_a_failover_and_the_loss_of_nodes(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=2, settings=SETTINGS)
    accounts = Accounts(cluster)
    snapshot = open_snapshot(cluster, "server-c1")
    accounts.write_delta_files()

    cluster.pause_processes("server-c1")
    resume_time = time.monotonic() + 6
    accounts.update_rows(200)
    time.sleep(max(0, resume_time - time.monotonic()))
    cluster.resume_processes("server-c1")
    cluster.wait_until_healthy()
    cluster.kill_processes("server-a1")
    cluster.wait_for_writer(excluded_name="server-a1")
    accounts.write_delta_files()

    # Only a rebuilt node and a restarted one are left to serve the old versions.
    cluster.wipe_processes("storage-a2")
    cluster.cut_power(NODE)
    cluster.start_processes("storage-a2", NODE)
    cluster.verify_copies()
    cluster.kill_processes("storage-b1", "storage-b2", "storage-c1")
    assert read_balances(snapshot) == [0] * ROW_COUNT
    snapshot.close()
    cluster.start_processes("storage-b1", "storage-b2", "storage-c1")
    cluster.wait_until_healthy()
    wait_until(lambda: not list_delta_files(cluster), "the end of the snapshot has freed the delta files")
    assert read_balances(cluster.open_connection()) == accounts.balances


def invert_byte(path, _):
    contents = bytearray(path.read_bytes())
    contents[30] ^= 0xFF
    overwrite_file(path, contents)


def overwrite_file(path, contents):
    with open(path, "r+b") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())


DAMAGE_FUNCTIONS = {
    "wrong_byte": invert_byte,
    "lost_write": lambda path, _: overwrite_file(path, bytes(path.stat().st_size)),
    "misdirected_write": lambda path, other_path: overwrite_file(path, other_path.read_bytes()),
    "torn_write": lambda path, _: os.truncate(path, 16),
    "removal": lambda path, _: path.unlink(),
}


@pytest.fixture
def cluster_with_deltas(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=1, settings=SETTINGS)
    accounts = Accounts(cluster)
    with open_snapshot(cluster) as snapshot:
        accounts.write_delta_files()
        accounts.write_delta_files()
        yield cluster, accounts
        assert read_balances(snapshot) == [0] * ROW_COUNT
    assert read_balances(cluster.open_connection()) == accounts.balances


def test_damaged_delta_files_are_replaced_from_memory_or_from_peers(cluster_with_deltas):
    cluster, _ = cluster_with_deltas
    copy_ids = list_copy_ids(cluster)
    for name, damage_file in DAMAGE_FUNCTIONS.items():
        path, *_, other_path = list_delta_files(cluster)
        damage_file(path, other_path)
        result = cluster.run_command("verify", check=False)
        # The scrubber may find the damage first.
        assert result.returncode == 0 or path.name in result.stderr, name
        assert f"{path.name} will be written again" in cluster.read_log(NODE), name
        wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0, "the file is replaced")
        wait_until(lambda: not path.exists(), "the damaged file is removed")
    cluster.kill_processes(NODE)
    cluster.start_processes(NODE)
    cluster.verify_copies()
    assert list_copy_ids(cluster) == copy_ids

    cluster.allow_log_pattern("has failed, and keeps its files")
    cluster.kill_processes(NODE)
    invert_byte(list_delta_files(cluster)[0], None)
    cluster.start_processes(NODE)
    wait_until(lambda: len(list_copy_ids(cluster) - copy_ids) == 1, "the copy is replaced")
    cluster.verify_copies()
