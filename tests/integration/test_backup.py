"""Backup to a directory, and restores into new clusters."""

import random
import re
import shutil
import threading
import time
from datetime import timedelta

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from backups import get_backup_status, get_restore_error, get_restore_flags, get_time, wait_for_backup
from harness import run_hexad, wait_until


def read_store(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class Recorder(threading.Thread):
    """Commits the two rows n and -n in each transaction, and records when it began and was acknowledged."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        cluster.open_connection().execute("CREATE TABLE pairs (id int PRIMARY KEY)")
        self.dsn = cluster.dsn
        self.start_times = {}
        self.acknowledgement_times = {}
        self.is_stopped = False
        self.start()

    def run(self):
        while not self.is_stopped:
            try:
                with psycopg.connect(self.dsn, autocommit=True) as connection:
                    while not self.is_stopped:
                        number = len(self.start_times) + 1
                        self.start_times[number] = get_time()
                        connection.execute("INSERT INTO pairs VALUES (%s), (%s)", (number, -number))
                        self.acknowledgement_times[number] = get_time()
            except psycopg.OperationalError:
                time.sleep(0.05)

    def stop_recording(self):
        self.is_stopped = True
        self.join()

    def check_restore(self, restored, target_time):
        ids = {row[0] for row in restored.open_connection().execute("SELECT id FROM pairs")}
        assert ids == {-number for number in ids}
        assert {number for number, end_time in self.acknowledgement_times.items() if end_time <= target_time} <= ids
        assert not {number for number, start_time in self.start_times.items() if start_time > target_time} & ids


def test_restore_has_exactly_the_commits_up_to_its_time(create_cluster, start_load, tmp_path):
    url = f"file://{tmp_path}/store"
    source = create_cluster(backup=url, segment_size="1MiB")
    recorder = Recorder(source)
    load = start_load(source.dsn, rate=2000)
    source.kill_processes("writer")
    load.wait_for_commits()
    source.kill_processes("controller-a", "storage-a1")
    wait_for_backup(source)
    start_time = get_time()
    load.wait_for_commits(2)
    target_time = start_time + (get_time() - start_time) * random.random()
    wait_for_backup(source)
    recorder.stop_recording()
    load.finish_and_verify()
    assert "intact" in source.run_command("backup", "verify").stdout
    assert re.search(r"^Backup +restorable up to 2", source.run_command("status").stdout, re.M)
    source.bring_down()

    restored = create_cluster(**get_restore_flags(source, url, to_time=target_time.isoformat()))
    recorder.check_restore(restored, target_time)
    restored.verify_copies()


def test_mistaken_delete_is_undone_in_an_independent_cluster(create_cluster, tmp_path):
    store = tmp_path / "store"
    url = f"file://{store}"
    source = create_cluster(replicas=1, nodes_per_site=2)
    connection = source.open_connection()
    connection.execute("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO notes VALUES (1, 'confidential')")
    assert "no backup" in source.run_command("init").stderr
    assert "no backup" in source.run_command("backup", "status", check=False).stderr
    password = source.run_command("user", "create", "analyst").stdout.strip()

    source.bring_up("--backup", url)
    assert "no backup" not in source.run_command("init").stderr
    connection = source.open_connection()
    connection.execute("INSERT INTO notes VALUES (2, 'confidential')")
    lsn = source.get_status()["durable_lsn"]
    connection.execute("DELETE FROM notes")
    connection.execute("INSERT INTO notes VALUES (3, 'last')")
    source.bring_down()
    objects = read_store(store)
    assert not any(b"confidential" in contents or b"SCRAM" in contents for contents in objects.values())

    # The latest point has the last commit before the shutdown.
    latest = create_cluster(**get_restore_flags(source, url))
    assert latest.open_connection().execute("SELECT id FROM notes").fetchall() == [(3,)]
    latest.bring_down()
    assert read_store(store) == objects

    restored = create_cluster(**get_restore_flags(source, url, to_lsn=lsn, backup=url, nodes_per_site=3))
    assert restored.open_connection().execute("SELECT id FROM notes ORDER BY id").fetchall() == [(1,), (2,)]
    restored.open_connection(user="analyst", password=password).close()
    source_password = conninfo_to_dict(source.dsn)["password"]
    assert conninfo_to_dict(restored.dsn)["password"] != source_password
    restored.open_connection(password=source_password).execute("INSERT INTO notes VALUES (4, 'staging')")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        restored.open_connection(password="another password")
    assert (restored.directory / "admin/ca.crt").read_text() != (source.directory / "admin/ca.crt").read_text()
    wait_for_backup(restored)
    source_directory = next(path.parent for path in objects if path.name == "probe")
    assert read_store(source_directory) == objects

    # A restart neither repeats the restore nor needs its source.
    restored.bring_down()
    shutil.rmtree(source_directory)
    restored.bring_up("--restore-from", url, "--backup-key", source.directory / "admin/backup_key", "--to-lsn", lsn)
    assert restored.open_connection().execute("SELECT count(*) FROM notes").fetchone() == (3,)


def test_bad_request_or_damaged_backup_gives_an_error_and_no_database(create_cluster, tmp_path):
    store = tmp_path / "store"
    url = f"file://{store}"
    source = create_cluster(backup=url, replicas=0, nodes_per_site=2)
    source.open_connection().execute("CREATE TABLE notes (id int)")
    wait_for_backup(source)
    source.bring_down()
    assert "no controller replies" in get_backup_status(source)["problem"]
    key_file = source.directory / "admin/backup_key"
    wrong_key_file = tmp_path / "wrong_key"
    wrong_key_file.write_text("0" * 64)
    target = tmp_path / "target"
    for arguments, message in [
        ((url, wrong_key_file), "the backup key is wrong"),
        ((url, source.directory / "admin/password"), "64 hexadecimal digits"),
        ((url + "-missing", key_file), "No such file"),
        ((url, key_file, "--to-time", (get_time() + timedelta(hours=1)).isoformat()), "out of the backup's range"),
        ((url, key_file, "--to-time", "2020-01-01T00:00:00Z"), "out of the backup's range"),
        ((url, key_file, "--to-time", "noon"), "expected RFC 3339"),
        ((url, key_file, "--to-time", ""), "empty"),
        ((url, key_file, "--to-lsn", "999/1"), "out of the backup's range"),
    ]:
        assert message in get_restore_error(target, *arguments)
        assert not target.exists()
    assert "already holds a cluster" in get_restore_error(source.directory, url, key_file)

    # Every snapshot, and every merged run.
    run_files = list(store.glob("*/runs/*"))
    for path in run_files:
        path.write_bytes(path.read_bytes()[:-1])
    result = source.run_command("backup", "verify", check=False)
    assert result.returncode == 1 and f"{run_files[0].name} is truncated" in result.stderr
    try:
        assert re.search(r"cannot restore segment \d+: .* is truncated", get_restore_error(target, url, key_file))
    finally:
        run_hexad("local", "down", "--dir", target, check=False)
        shutil.rmtree(target, ignore_errors=True)

    key_file.unlink()
    assert "backup_key is missing" in source.run_command("init", check=False).stderr


def test_emptied_store_shows_in_every_status_and_loses_nothing_when_it_returns(create_cluster, tmp_path):
    store = tmp_path / "store"
    source = create_cluster(backup=f"file://{store}", replicas=0, nodes_per_site=2, proxies=0)
    wait_for_backup(source)
    # No write is then under way, which could land in either directory.
    source.stop_processes("server")
    wait_until(lambda: "BEHIND" in source.run_command("status", check=False).stdout, "the archivers are idle")
    store.rename(tmp_path / "store.away")
    store.mkdir()
    source.start_processes("server")
    source.wait_for_writer()
    source.open_connection().execute("CREATE TABLE notes (id int)")
    wait_until(lambda: re.search(r"^Backup +no restorable point yet; BEHIND: .* is missing",
                                 source.run_command("status", check=False).stdout, re.M), "the status names the cause")
    status = get_backup_status(source)
    assert status["problem"] and status["latest_time"] is None and not any(store.iterdir())

    (tmp_path / "store.away").rename(store)
    wait_for_backup(source)
    assert "intact" in source.run_command("backup", "verify").stdout


@pytest.mark.parametrize("paused_names", [["controller"], ["server-b1"]], ids=["archivers", "replica"])
def test_bulk_load_that_outruns_the_backlog_leaves_no_gap(create_cluster, tmp_path, paused_names):
    cluster = create_cluster(backup=f"file://{tmp_path}/store", replicas=1, nodes_per_site=2, proxies=0,
                             settings={"server.replica_backlog": "8MiB"})
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    wait_for_backup(cluster)
    cluster.pause_processes(*paused_names)
    # About five times the backlog, and more than the sockets buffer.
    for first_id in range(0, 40_000, 500):
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            for row_id in range(first_id, first_id + 500):
                copy.write_row((row_id, random.randbytes(500).hex()))
    cluster.resume_processes(*paused_names)
    assert wait_for_backup(cluster)["gap_count"] == 0
