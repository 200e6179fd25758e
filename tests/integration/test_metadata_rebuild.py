"""`hexad metadata rebuild`, after etcd has lost its data."""

import shutil
import subprocess

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from backups import wait_for_backup
from harness import wait_until
from harness.cluster_directory import ClusterDirectory


def wait_for_mirrored_user(cluster, name, is_present):
    # The list of recent changes keeps the name of a removed user, without this prefix.
    key = f"/hexad/users/{name}".encode()

    def is_mirrored():
        files = [cluster.directory / node / "data/mirrored_records" for node in cluster.list_names("storage")]
        return all(file.exists() and (key in file.read_bytes()) == is_present for file in files)

    wait_until(is_mirrored, "the nodes have the current users")


def wait_for_rebuild_error(cluster, text):
    def has_error():
        result = cluster.run_command("metadata", "rebuild", "--timeout", 1, check=False)
        assert result.returncode != 0
        return text in result.stderr

    wait_until(has_error, f"the rebuild fails with {text!r}")


def test_rebuild_after_the_loss_of_etcd_and_a_site_keeps_every_commit(create_cluster, start_load, tmp_path):
    cluster = create_cluster(nodes_per_site=2, replicas=2, backup=f"file://{tmp_path}/store")
    assert "etcd has a volume" in cluster.run_command("metadata", "rebuild", check=False).stderr
    password = cluster.run_command("user", "create", "analyst").stdout.strip()
    removed_password = cluster.run_command("user", "create", "former_user").stdout.strip()
    wait_for_mirrored_user(cluster, "former_user", True)
    cluster.run_command("user", "remove", "former_user")
    wait_for_mirrored_user(cluster, "former_user", False)
    load = start_load(cluster.dsn, rate=1000, recovery_timeout=600)

    cluster.wipe_processes("etcd", "site-c")
    wait_for_rebuild_error(cluster, "do not answer: storage-c1, storage-c2. Start them")
    output = cluster.change_processes("metadata", "rebuild", "--declare-lost", "site-c", "--timeout", 120).stdout
    assert "Declared storage-c1 lost" in output and "The volume is open again" in output
    load.wait_for_commits()

    psycopg.connect(make_conninfo(cluster.dsn, user="analyst", password=password), connect_timeout=60).close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(make_conninfo(cluster.dsn, user="former_user", password=removed_password), connect_timeout=60)
    cluster.start_processes("site-c")
    load.finish_and_verify()
    cluster.verify_copies()
    wait_for_backup(cluster)


def test_running_etcd_members_found_the_new_etcd(create_cluster):
    """As on separate machines, where the command starts no process."""
    cluster = create_cluster(nodes_per_site=2, replicas=0, proxies=0)
    cluster.open_connection().execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (7)")
    members = cluster.list_names("etcd")
    # The last member keeps the former etcd's log, and the others run with empty directories.
    cluster.wipe_processes(*members[:-1])
    processes = [subprocess.Popen([cluster.binary, "etcd", "--dir", cluster.directory / name]) for name in members[:-1]]
    try:
        remedy = "Put their disks back, or run `hexad metadata rebuild`"
        cluster.wait_for_status(lambda status: remedy in status["wait"], "the status names the rebuild")
        wait_for_rebuild_error(cluster, f"still have data: {members[-1]}.")
        cluster.kill_processes(members[-1])
        assert "The volume is open again" in cluster.run_command("metadata", "rebuild", "--timeout", 120).stdout
        assert cluster.open_connection().execute("SELECT id FROM items").fetchall() == [(7,)]
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_withdrawal_of_access_fails_until_it_would_survive_a_rebuild(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, proxies=0)
    cluster.run_command("user", "create", "clerk")
    cluster.kill_processes("server", "storage-a1", "storage-a2", "storage-b1")
    commands = [("user", "remove", "clerk"), ("user", "password", "hexad"), ("certificates", "revoke", "admin")]
    for command in commands:
        result = cluster.run_command(*command, check=False)
        assert result.returncode == 1 and "have not stored it: storage-a1, storage-a2, storage-b1" in result.stderr
    cluster.start_processes("storage-b1")
    assert 'there is no user "clerk"' in cluster.run_command(*commands[0], check=False).stderr

    cluster.wipe_processes("etcd", "storage-b2", "storage-c1", "storage-c2")
    cluster.kill_processes("storage")
    cluster.change_processes("metadata", "rebuild", "--declare-lost", "site-c", "storage-b2", "--timeout", 120)
    assert "clerk" not in cluster.run_command("user", "list").stdout
    cluster.start_processes("all")
    cluster.wait_until_healthy()
    cluster.open_connection().close()


def test_restarted_server_refuses_a_revoked_certificate_while_etcd_is_empty(create_cluster, tmp_path):
    cluster = create_cluster(nodes_per_site=2, replicas=0, proxies=0)
    shutil.copytree(cluster.directory / "admin", tmp_path / "admin")
    (tmp_path / "cluster.toml").write_text((cluster.directory / "cluster.toml").read_text().replace("[local]", ""))
    revoked_host = ClusterDirectory(tmp_path, cluster.binary)
    cluster.run_command("certificates", "revoke", "admin")
    wait_until((cluster.directory / "server-a1/revocations").exists, "the server has saved the revocation")

    cluster.wipe_processes("etcd", "storage-c1")
    wait_for_rebuild_error(cluster, "do not answer: storage-c1")
    cluster.kill_processes("server", "controller", "etcd")
    cluster.start_processes("server")
    wait_until(lambda: "has been revoked" in revoked_host.get_status_text(), "the server refuses the certificate")
