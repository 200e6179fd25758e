"""Starts on the wrong directory lose nothing, and `hexad status` names the command that ends each wait."""

import re
import shutil
from pathlib import Path

import pytest

from harness import Cluster, run_hexad, wait_until
from release_archive import extract_archive, read_results

ARCHIVE = min(Path(__file__).with_name("releases").glob("*.tar.xz"))


@pytest.fixture
def stopped_cluster(tmp_path):
    new_cluster = Cluster(tmp_path / "cluster")
    yield new_cluster
    new_cluster.destroy_cluster()


def wait_for_first_line(cluster, expected_text):
    def get_matching_line():
        line = cluster.run_command("status").stdout.splitlines()[0]
        return line if expected_text in line else None

    return wait_until(get_matching_line, f"the first line of the status has {expected_text!r}")


def test_disks_of_first_release_return_after_a_start_on_empty_directories(stopped_cluster):
    cluster = stopped_cluster
    expected_results = extract_archive(ARCHIVE, cluster.directory)
    nodes = cluster.list_names("storage", "b") + cluster.list_names("storage", "c")
    directories = [cluster.directory / node / "data" for node in nodes]
    for directory in directories:
        directory.rename(directory.with_name("unmounted"))
        directory.mkdir()
    cluster.start_processes("all")
    wait_for_first_line(cluster, "Only the earlier disks of storage-b1")

    cluster.stop_processes(*nodes)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_name("unmounted").rename(directory)
    cluster.start_processes(*nodes)
    cluster.verify_copies()
    assert read_results(cluster, None, list(expected_results)) == expected_results


def test_status_names_the_declaration_that_ends_the_wait_without_a_controller(create_cluster):
    cluster = create_cluster()
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        connection.execute("INSERT INTO payments VALUES (1), (2)")
    missing_nodes = cluster.list_names("storage", "c")
    result = cluster.run_command("node", "declare-lost", missing_nodes[0], check=False)
    assert result.returncode == 1 and "is running" in result.stderr

    cluster.cut_power("server", "controller", "storage")
    cluster.start_processes("server", *cluster.list_names("storage", "a"), *cluster.list_names("storage", "b"))
    line = wait_for_first_line(cluster, "4 unverified and 0 lost")
    assert "acknowledged commits are lost" in line
    assert cluster.run_command("status", "--wait", 1, check=False).returncode == 1
    cluster.run_command(*re.findall(r"`hexad (node declare-lost [^`]+)`", line)[0].split())
    cluster.wait_for_writer()
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO payments VALUES (3)")

    cluster.start_processes("all")
    cluster.verify_copies()
    with cluster.open_connection() as connection:
        assert connection.execute("SELECT sum(id) FROM payments").fetchone() == (6,)


def test_removed_node_is_refused_until_it_is_added_again(create_cluster, tmp_path):
    cluster = create_cluster()
    name = "storage-b3"
    cluster.run_command("node", "drain", name)
    cluster.stop_processes(name)
    kept_directory = shutil.copytree(cluster.directory / name, tmp_path / name)
    cluster.change_processes("node", "remove", name)

    result = run_hexad("storage", "--dir", kept_directory, check=False, timeout_s=60)
    assert result.returncode != 0 and "has been removed" in result.stderr
    cluster.change_processes("node", "add", name, "--site", "b")
    cluster.wait_for_status(
        lambda status: any(node["name"] == name and node["state"] == "up" for node in status["nodes"]),
        "the node is up again")
