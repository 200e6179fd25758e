"""The current build opens the cluster file, the storage nodes' disks and the etcd state of earlier builds."""

import contextlib
import hashlib
import re
import socketserver
import ssl
import subprocess
import threading
import tomllib
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, run_hexad, wait_until
from release_archive import (DELTA_FILES, PASSWORD, RESTRICTED_USER, SECOND_USER, extract_archive, get_second_password,
                             read_results, write_rows)

ARCHIVES = sorted(Path(__file__).with_name("releases").glob("*.tar.xz"))
UNREADABLE_DATA_PATTERN = re.compile(r"discarding the data directory|has failed|is damaged|disk read failed")
VERSION_ERROR = "protocol version 4 is not supported: this process speaks 2"


@pytest.fixture
def stopped_cluster(tmp_path):
    new_cluster = Cluster(tmp_path / "cluster")
    yield new_cluster
    new_cluster.destroy_cluster()


def alter_archived_table(connection):
    """The earlier builds stored no column ids, and ALTER TABLE does not rewrite their rows."""
    expected_rows = connection.execute("SELECT id, name, amount, 'new' FROM typed ORDER BY id").fetchall()
    connection.execute("ALTER TABLE typed DROP COLUMN large, ADD COLUMN large text NOT NULL DEFAULT 'new'")
    connection.execute("ALTER TABLE typed RENAME COLUMN amount TO balance")
    assert connection.execute("SELECT id, name, balance, large FROM typed ORDER BY id").fetchall() == expected_rows
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("UPDATE typed SET balance = -1001 WHERE id = 1001")
    connection.execute("CREATE INDEX CONCURRENTLY ON typed (large, balance)")
    query = "SELECT count(*) FROM typed WHERE large = 'new'"
    assert connection.execute(query).fetchone() == (len(expected_rows),)
    connection.execute("ALTER TABLE typed RENAME COLUMN balance TO amount")


def check_format_3_objects(cluster):
    """Sequences, privileges, a foreign key, an expression index and the log segment are still in effect."""
    assert cluster.get_status()["log_segment"]["is_in_use"]
    with cluster.open_connection(user=RESTRICTED_USER, password=PASSWORD) as connection:
        connection.execute("INSERT INTO billing.invoices (customer_id, state) VALUES (1, 'paid')")
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute("INSERT INTO billing.invoices (customer_id) VALUES (99)")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT id FROM billing.invoices")
    with cluster.open_connection() as connection:
        query = "SELECT id > 2, ticket > 505 FROM billing.invoices WHERE state = 'paid'"
        assert connection.execute(query).fetchall() == [(True, True)]
        assert connection.execute("INSERT INTO billing.customers DEFAULT VALUES RETURNING id > 2").fetchone() == (True,)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO billing.customers (email) VALUES ('ANN@example.org')")
        connection.execute("DELETE FROM billing.customers WHERE id = 1")
        assert connection.execute("SELECT id FROM billing.invoices").fetchall() == [(2,)]


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name.removesuffix(".tar.xz"))
def test_data_of_earlier_build_opens(stopped_cluster, archive):
    cluster = stopped_cluster
    expected_results = extract_archive(archive, cluster.directory)
    queries = list(expected_results)
    has_format_3 = not archive.name.startswith(("0.1.", "0.2."))
    assert any(cluster.directory.glob(DELTA_FILES)) == has_format_3
    cluster.bring_up()
    cluster.verify_copies()
    for server in cluster.list_names("server"):
        assert read_results(cluster, server, queries) == expected_results

    # An older release refuses a directory only because of this field. It would take a new WAL entry for damage.
    for node in cluster.list_names("storage"):
        assert int.from_bytes((cluster.directory / node / "data/manifest").read_bytes()[4:8], "little") == 4
        assert "its copies are unverified" in cluster.read_log(node)

    if has_format_3:
        check_format_3_objects(cluster)

    password = get_second_password(archive)
    with cluster.open_connection(user=SECOND_USER, password=password, target_session_attrs="any") as connection:
        assert connection.execute("SELECT note FROM typed WHERE id = 3000").fetchone() == ("overflow " * 10_000,)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute("DELETE FROM typed")

    with cluster.open_connection() as connection:
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO typed (id, name) VALUES (0, 'name 1001')")
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("UPDATE typed SET amount = -1001 WHERE id = 1001")
        (keyless_count,) = connection.execute("SELECT count(*) FROM keyless").fetchone()
        write_rows(cluster, 9000)
        assert connection.execute("SELECT count(*) FROM keyless").fetchone() == (keyless_count + 300,)
        alter_archived_table(connection)

    assert "--proxies 1` adds one" in cluster.run_command("dsn", "--proxy", check=False).stderr
    cluster.bring_up("--proxies", 1)
    cluster.uses_proxy = True

    # Old and new records are materialized together, and read back with empty caches.
    expected_results = read_results(cluster, None, queries)
    cluster.kill_processes("all")
    cluster.bring_up("--set", "storage.max_redo_age=1s")
    cluster.wait_until_materialized()
    cluster.verify_copies()
    assert read_results(cluster, None, queries) == expected_results
    for node in cluster.list_names("storage"):
        # Repair would hide a node or a copy that cannot read its files.
        assert not UNREADABLE_DATA_PATTERN.search(cluster.read_log(node)), cluster.read_log(node)


def test_declaring_a_node_lost_waits_for_the_format_upgrade(stopped_cluster):
    cluster = stopped_cluster
    extract_archive(ARCHIVES[0], cluster.directory)
    cluster.start_processes("etcd")
    cluster.wait_for_status(lambda status: not status["unhealthy_etcd_members"], "etcd has a leader")
    command = [cluster.binary, "node", "declare-lost", "storage-c1", "--dir", cluster.directory]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert "format version 1" in process.stderr.readline()
        cluster.start_processes("controller")
        assert process.wait() == 0, process.stderr.read()


class EarlierReleaseHandler(socketserver.BaseRequestHandler):
    """Refuses a connection's greeting, as release 0.2.1 does."""

    def handle(self):
        call_id, unimplemented_code = 0, 12
        reply = bytes([call_id, unimplemented_code]) + VERSION_ERROR.encode()
        with contextlib.suppress(OSError), self.server.tls_context.wrap_socket(self.request, server_side=True) as peer:
            peer.sendall(len(reply).to_bytes(4, "little") + reply)
            while peer.recv(4096):
                pass


@pytest.mark.parametrize("arguments", [["status"], ["status", "--wait", "300"], ["verify"]], ids=" ".join)
def test_commands_name_a_server_of_another_release(stopped_cluster, arguments):
    """Installing a package restarts nothing, so the new command can meet the old processes."""
    cluster = stopped_cluster
    extract_archive(ARCHIVES[0], cluster.directory)
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    address = (config["defaults"]["server"]["host"], config["server"][0]["port"])
    with socketserver.ThreadingTCPServer(address, EarlierReleaseHandler) as server:
        server.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.tls_context.load_cert_chain(cluster.directory / "server-a1/credentials.pem")
        threading.Thread(target=server.serve_forever).start()
        try:
            result = cluster.run_command(*arguments, check=False)
        finally:
            server.shutdown()
    assert result.returncode == 1 and not result.stdout, result
    assert f'another release than this command: server-a1. server-a1 replies "{VERSION_ERROR}"' in result.stderr


def damage_first_wal_groups(cluster):
    """Returns the nodes' names. The first group has only the id of the node's first run."""
    wal_paths = list(cluster.directory.glob("storage-*/data/wal-0000000001"))
    assert len(wal_paths) >= 6
    for path in wal_paths:
        with path.open("r+b") as file:
            checksum_byte = file.read(1)[0]
            file.seek(0)
            file.write(bytes([checksum_byte ^ 1]))
    return [path.parents[1].name for path in wal_paths]


def test_damage_in_obsolete_wal_groups_is_skipped(stopped_cluster):
    cluster = stopped_cluster
    expected_results = extract_archive(ARCHIVES[1], cluster.directory)
    cluster.bring_up("--set", "storage.max_redo_age=1s")
    cluster.wait_until_materialized()
    cluster.bring_down()
    damage_first_wal_groups(cluster)
    cluster.bring_up()
    assert not [name for name in cluster.list_names("storage") if "WAL is damaged between" in cluster.read_log(name)]
    assert read_results(cluster, None, list(expected_results)) == expected_results


def test_wal_damage_of_release_0_2_0_is_found_and_salvaged(stopped_cluster):
    cluster = stopped_cluster
    expected_results = extract_archive(ARCHIVES[1], cluster.directory)

    def check_disk(node, *flags):
        return run_hexad("node", "check-disk", "--dir", cluster.directory / node, *flags, check=False)

    def hash_files():
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in cluster.directory.glob("storage-*/data/*")}

    assert check_disk("storage-a1").returncode == 0
    nodes = damage_first_wal_groups(cluster)
    file_hashes = hash_files()
    for node in nodes:
        result = check_disk(node)
        assert result.returncode == 1 and "the WAL is damaged between" in result.stdout, result
    assert hash_files() == file_hashes

    for node in nodes:
        assert check_disk(node, "--accept-data-loss").returncode == 0
    cluster.bring_up()
    assert read_results(cluster, None, list(expected_results)) == expected_results
    cluster.allow_log_pattern("will be deleted once no copy needs its chunks")
    wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0, "the damaged files are replaced")
    assert "must be stopped" in check_disk(nodes[0]).stderr

    # The salvage is not repeated, and the skipped groups do not count as damage again.
    cluster.bring_down()
    assert all(check_disk(node).returncode == 0 for node in nodes)
    cluster.bring_up()
    assert all(cluster.read_log(node).count("salvaging the data directory") == 1 for node in nodes)
    assert read_results(cluster, None, list(expected_results)) == expected_results
