"""A member whose etcd fails counts as lost if its files are damaged, and only then."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import DEFAULT_TIMEOUT_S, wait_until
from test_etcd_members import ALL_MEMBERS, SMALL_FLAGS, create_user, list_identities, list_users, wait_for_members

PAGE_BYTES = os.sysconf("SC_PAGESIZE")
# Exceeds etcd's --snapshot-count.
WRITE_COUNT = 10_240
CONNECTION_COUNT = 128


def get_etcd_pid(cluster, name):
    return int("".join(map(Path.read_text, Path(f"/proc/{cluster.get_pid(name)}/task").glob("*/children"))))


def get_snapshot_directory(cluster, name):
    return cluster.directory / name / "data/member/snap"


def write_entries(socket_path):
    body = json.dumps({"key": base64.b64encode(b"/test").decode()})
    with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(socket_path)
        connection.sock.settimeout(DEFAULT_TIMEOUT_S)

        def try_write():
            connection.request("POST", "/v3/kv/put", body)
            return "header" in json.load(connection.getresponse())

        for _ in range(WRITE_COUNT // CONNECTION_COUNT):
            wait_until(try_write, "etcd commits a write")


def overwrite_meta_pages(directory):
    with (directory / "db").open("r+b") as file:
        file.write(b"\xa5" * 2 * PAGE_BYTES)


def zero_data_pages(directory):
    file_bytes = (directory / "db").stat().st_size
    truncate_database(directory)
    os.truncate(directory / "db", file_bytes)


def truncate_database(directory):
    os.truncate(directory / "db", 2 * PAGE_BYTES)


def empty_database(directory):
    os.truncate(directory / "db", 0)


def remove_database(directory):
    (directory / "db").unlink()


def corrupt_values(directory):
    path = directory / "db"
    path.write_bytes(path.read_bytes().replace(b"\x0a\x05/test", b"\x0a\x7f/test"))


def truncate_snapshots(directory):
    for path in directory.glob("*.snap"):
        os.truncate(path, path.stat().st_size // 2)


def remove_snapshots(directory):
    for path in directory.glob("*.snap"):
        path.unlink()


@pytest.fixture
def snapshot_cluster(create_cluster):
    """Every member has a snapshot. That of etcd-a1 came from the leader, so its log lacks the earlier entries."""
    cluster = create_cluster(**SMALL_FLAGS)
    cluster.allow_log_pattern("^panic:|runtime error:")
    wait_for_members(cluster)
    cluster.kill_processes("storage", "controller")
    create_user(cluster, "committed")
    socket_path = f"/proc/{get_etcd_pid(cluster, 'etcd-b1')}/cwd/client:0"
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(write_entries, [socket_path] * CONNECTION_COUNT))
    wait_until(lambda: all(list(get_snapshot_directory(cluster, name).glob("*.snap")) for name in ALL_MEMBERS),
               "every member has a snapshot")
    cluster.cut_power("etcd-a1")
    cluster.start_processes("etcd-a1")
    wait_for_members(cluster)
    return cluster


def test_damaged_member_rejoins_a_live_majority(snapshot_cluster):
    cluster = snapshot_cluster
    for damage_files in (overwrite_meta_pages, zero_data_pages, truncate_database, empty_database, remove_database,
                         corrupt_values, truncate_snapshots, remove_snapshots):
        identities = list_identities(cluster)
        loss_count = cluster.read_log("etcd-a1").count("counts as lost")
        cluster.kill_processes("etcd-a1")
        damage_files(get_snapshot_directory(cluster, "etcd-a1"))
        cluster.start_processes("etcd-a1")
        wait_for_members(cluster)
        assert cluster.read_log("etcd-a1").count("counts as lost") == loss_count + 1, damage_files.__name__
        (new_identity,) = list_identities(cluster) - identities
        assert "etcd-a1" in new_identity
    assert "committed" in list_users(cluster)


def test_four_damaged_members_rejoin_after_a_power_loss(snapshot_cluster):
    cluster = snapshot_cluster
    cluster.cut_power("etcd")
    for name, damage_files in {"etcd-a1": remove_snapshots, "etcd-c1": zero_data_pages, "etcd-c2": remove_database,
                               "etcd-c3": truncate_database}.items():
        damage_files(get_snapshot_directory(cluster, name))
    cluster.start_processes("etcd")
    wait_for_members(cluster)
    assert "committed" in list_users(cluster) and len(list_identities(cluster)) == 9


def test_member_with_a_complete_log_needs_no_snapshot(snapshot_cluster):
    cluster = snapshot_cluster
    cluster.kill_processes("etcd-b1", "etcd-b2")
    remove_snapshots(get_snapshot_directory(cluster, "etcd-b1"))
    shutil.rmtree(get_snapshot_directory(cluster, "etcd-b2"))
    cluster.start_processes("etcd-b1", "etcd-b2")
    wait_for_members(cluster)
    assert "committed" in list_users(cluster) and len(list_identities(cluster)) == 9


def test_failures_with_intact_files_retire_no_data(snapshot_cluster):
    cluster = snapshot_cluster
    identities = list_identities(cluster)
    cluster.allow_log_pattern("cannot run etcd-..: etcd (was ended|exited)")
    cluster.expected_names -= set(ALL_MEMBERS)
    for name in ALL_MEMBERS:
        os.kill(get_etcd_pid(cluster, name), signal.SIGKILL)
    wait_until(lambda: not any(map(cluster.get_pid, ALL_MEMBERS)), "the supervisors have exited")
    with contextlib.ExitStack() as listeners:
        for member in map(cluster.get_process_config, ALL_MEMBERS):
            listeners.enter_context(socket.create_server((member["host"], member["peer_port"])))
        cluster.run_command("local", "start", "etcd", check=False)
        wait_until(lambda: not any(map(cluster.get_pid, ALL_MEMBERS)), "the supervisors have exited")
    cluster.start_processes("etcd")
    wait_for_members(cluster)
    logs = "".join(map(cluster.read_log, ALL_MEMBERS))
    assert "address already in use" in logs and "counts as lost" not in logs
    assert "committed" in list_users(cluster) and list_identities(cluster) == identities
