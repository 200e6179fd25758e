"""`hexad verify` while files are damaged, and while copies move."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import DEFAULT_TIMEOUT_S, wait_until

BLOCK_BYTES = 4096
NODE = "storage-a1"
ROW_COUNT = 2000


def create_rows(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
        with connection.cursor().copy("COPY documents FROM STDIN") as copy:
            for row_id in range(ROW_COUNT):
                copy.write_row((row_id, os.urandom(1500)))


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))
        file.flush()
        os.fsync(file.fileno())


def find_largest_page_file(directory):
    return max(directory.glob("pages-*"), key=lambda path: path.stat().st_size)


def damage_page(directory):
    invert_byte(find_largest_page_file(directory), BLOCK_BYTES)


def damage_index(directory):
    path = find_largest_page_file(directory)
    invert_byte(path, path.stat().st_size - BLOCK_BYTES)


def damage_wal(directory):
    """Damages the first group of each file that has one. A recycled file's groups have another file's number."""
    for path in directory.glob("wal-*"):
        with open(path, "rb") as file:
            position = int.from_bytes(file.read(16)[8:], "little")
        if position >> 32 == int(path.name.removeprefix("wal-")):
            invert_byte(path, 0)


def damage_manifest(directory):
    invert_byte(directory / "manifest", 12)


@pytest.mark.parametrize("damage_file, message", [
    (damage_page, "is damaged"),
    (damage_index, "the index of pages-"),
    (damage_wal, "of wal-"),
    (damage_manifest, "the manifest"),
], ids=["page", "index", "wal", "manifest"])
def test_damaged_file_is_reported_and_repaired(create_cluster, damage_file, message):
    cluster = create_cluster(nodes_per_site=2, settings={"storage.max_redo_age": "1s"})
    directory = cluster.directory / NODE / "data"
    create_rows(cluster)
    wait_until(lambda: sum(path.stat().st_size for path in directory.glob("pages-*")) > 1 << 20, "there are page files")
    cluster.wait_until_materialized()

    def is_damage_reported():
        """Returns False if the node's scrubber has repaired the damage first."""
        wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0, "no file is damaged")
        damage_file(directory)
        result = cluster.run_command("verify", check=False)
        if result.returncode != 0:
            assert "verification FAILED" in result.stderr and NODE in result.stderr and message in result.stderr
        return result.returncode != 0

    assert any(is_damage_reported() for _ in range(10))
    wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0, "the node has repaired the damage")

    old_copy_ids = {copy["id"] for segment in cluster.get_complete_status()["segments"] for copy in segment["copies"]}
    cluster.kill_processes(NODE)
    cluster.start_processes(NODE)
    cluster.verify_copies()
    assert old_copy_ids == {copy["id"] for segment in cluster.get_complete_status()["segments"]
                            for copy in segment["copies"]}
    assert not list(directory.glob("retired-*"))


def test_verification_follows_a_copy_that_is_replaced(create_cluster):
    cluster = create_cluster(nodes_per_site=3)
    create_rows(cluster)
    cluster.wait_until_healthy()
    node = cluster.list_copy_nodes(0, "a")[0]
    # The verification starts with a route that has the node's copy, and cannot read that copy.
    cluster.pause_processes("controller")
    cluster.wipe_processes(node)
    cluster.start_processes(node)
    checkpoint_file = cluster.directory / "admin/verify_checkpoint"
    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run_command, "verify")
        # The first checkpoint has only the run's id, in 9 bytes.
        wait_until(lambda: checkpoint_file.exists() and checkpoint_file.stat().st_size > 9, "the comparison has begun")
        cluster.resume_processes("controller")
        assert "OK: " in verification.result().stdout


def test_verification_fails_resumably_when_the_writer_is_paused(create_cluster):
    cluster = create_cluster(nodes_per_site=2)
    create_rows(cluster)
    writer = cluster.wait_until_healthy()["writer"]
    checkpoint_file = cluster.directory / "admin/verify_checkpoint"
    # The comparison cannot end while a copy is silent.
    cluster.pause_processes(NODE)
    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run_command, "verify", check=False, timeout_s=DEFAULT_TIMEOUT_S)
        wait_until(lambda: checkpoint_file.exists() and checkpoint_file.stat().st_size > 9, "the comparison has begun")
        cluster.pause_processes(writer)
        cluster.resume_processes(NODE)
        result = verification.result()
    assert result.returncode == 1 and writer in result.stderr and "hexad verify --resume" in result.stderr
    cluster.kill_processes(writer)
    cluster.wait_until_healthy()
    assert "OK: " in cluster.run_command("verify", "--resume").stdout


def test_verification_that_resumes_on_another_writer_reports_earlier_damage(create_cluster):
    cluster = create_cluster(nodes_per_site=2, segments=1,
                             settings={"storage.max_redo_age": "1s", "storage.scrub_period": "1h"})
    directory = cluster.directory / NODE / "data"
    create_rows(cluster)
    wait_until(lambda: sum(path.stat().st_size for path in directory.glob("pages-*")) > 1 << 20, "there are page files")
    cluster.wait_until_materialized()
    checkpoint_file = cluster.directory / "admin/verify_checkpoint"
    damage_page(directory)
    # The comparison cannot end while a copy is silent.
    cluster.pause_processes("storage-b1")
    with subprocess.Popen([cluster.binary, "verify", "--dir", cluster.directory]) as verification:
        try:
            wait_until(lambda: checkpoint_file.exists() and NODE.encode() in checkpoint_file.read_bytes(),
                       "the checkpoint has the damage")
        finally:
            verification.kill()
    cluster.resume_processes("storage-b1")
    # The node would repair the page in its next scrub period.
    cluster.wipe_processes(NODE)
    cluster.start_processes(NODE)
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.run_command("switchover", check=False).returncode == 0, "another server is the writer")
    cluster.wait_until_healthy()
    result = cluster.run_command("verify", "--resume", check=False)
    assert result.returncode == 1 and "verification FAILED" in result.stderr and f"{NODE}: " in result.stderr
