"""Storage nodes whose disks fill up."""

import os
import shutil
import subprocess
import time

import psycopg
import pytest

from harness import wait_until

DISK_BYTES = 160 << 20
ROW_BYTES = 2000
BATCH_ROW_COUNT = 250


@pytest.fixture
def small_cluster(create_cluster):
    """Six storage nodes, each on a file system of DISK_BYTES."""
    cluster = create_cluster(nodes_per_site=2, replicas=1, settings={"storage.max_redo_age": "3s"})
    cluster.bring_down()
    mount_points = []
    try:
        for name in cluster.list_names("storage"):
            data = cluster.directory / name / "data"
            old_data = data.rename(data.with_name("old_data"))
            data.mkdir()
            if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "hexad", data]).returncode != 0:
                pytest.skip("mounting is not permitted")
            mount_points.append(data)
            shutil.copytree(old_data, data, dirs_exist_ok=True)
        cluster.bring_up()
        yield cluster
        cluster.check_processes()
    finally:
        for mount_point in mount_points:
            subprocess.run(["umount", "--lazy", mount_point], check=True)


def insert_batch(connection, table, first_id):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for row_id in range(first_id, first_id + BATCH_ROW_COUNT):
            copy.write_row((row_id, os.urandom(ROW_BYTES // 2).hex()))


def try_insert(connection, table, first_id):
    try:
        insert_batch(connection, table, first_id)
    except psycopg.errors.DiskFull:
        return False
    return True


def count_rows(connection, table):
    return connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


def fill_disks(cluster, connection):
    """Creates the table `filler`, and inserts until the refusal lasts. Returns the acknowledged row count."""
    connection.execute("CREATE TABLE filler (id bigint PRIMARY KEY, body text)")
    row_count = 0
    previous_state = None
    # A refusal ends again as the nodes reclaim WAL and dead images, and an idle node measures its disk every 2 s.
    while (state := (row_count, list_used_bytes(cluster))) != previous_state:
        previous_state = state
        wait_until_backlog_is_empty(cluster)
        time.sleep(3 if row_count > 0 else 0)
        while try_insert(connection, "filler", row_count):
            row_count += BATCH_ROW_COUNT
            assert row_count * ROW_BYTES < DISK_BYTES
    assert row_count * ROW_BYTES > DISK_BYTES / 4
    return row_count


def wait_until_backlog_is_empty(cluster):
    cluster.wait_for_status(lambda status: not any(node["backlog_bytes"] for node in status["nodes"]), "no backlog")


def list_used_bytes(cluster):
    return [shutil.disk_usage(cluster.directory / name / "data").used for name in cluster.list_names("storage")]


def test_full_disks_refuse_growth_and_deletions_free_space(small_cluster):
    connection = small_cluster.open_connection()
    connection.execute("CREATE TABLE other (id int PRIMARY KEY, value int); INSERT INTO other VALUES (1, 1)")
    row_count = fill_disks(small_cluster, connection)
    small_cluster.check_processes()
    for statement in ["INSERT INTO other VALUES (2, 2)", "UPDATE other SET value = 3", "CREATE INDEX ON other (value)"]:
        with pytest.raises(psycopg.errors.DiskFull):
            connection.execute(statement)
    assert connection.execute("SELECT * FROM other").fetchall() == [(1, 1)]
    connection.execute("TRUNCATE other")
    assert "writes that add data are refused" in small_cluster.run_command("status", check=False).stdout
    assert small_cluster.run_command("status", "--wait", 1, check=False).returncode != 0

    small_cluster.kill_processes("storage", "server")
    small_cluster.start_processes("storage", "server")
    small_cluster.wait_for_writer()
    connection = small_cluster.open_connection()
    assert count_rows(connection, "filler") == row_count

    assert connection.execute("DELETE FROM filler WHERE id < %s", [row_count // 2]).rowcount == row_count // 2
    wait_until(lambda: try_insert(connection, "filler", row_count), "DELETE frees space")
    connection.execute("DROP TABLE filler")
    wait_until(lambda: max(list_used_bytes(small_cluster)) < DISK_BYTES / 2, "DROP TABLE frees space")
    small_cluster.verify_copies()


def test_added_nodes_end_the_refusal(small_cluster):
    connection = small_cluster.open_connection()
    row_count = fill_disks(small_cluster, connection)
    for site in "abc":
        small_cluster.change_processes("node", "add", f"storage-{site}3", "--site", site)
    wait_until(lambda: try_insert(connection, "filler", row_count), "the new nodes take copies")
    assert count_rows(connection, "filler") == row_count + BATCH_ROW_COUNT

    def list_membership_epochs():
        return [segment["membership_epoch"] for segment in small_cluster.get_complete_status()["segments"]]

    def is_settled():
        epochs = list_membership_epochs()
        time.sleep(2)
        return list_membership_epochs() == epochs

    wait_until(is_settled, "copies stop moving")
    small_cluster.verify_copies()
