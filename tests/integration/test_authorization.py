"""A certificate permits only what its kind of process needs, and nothing once it has been revoked."""

import base64
import json
import shutil
import ssl
import subprocess

import pytest

from harness import DEFAULT_TIMEOUT_S, run_hexad, wait_until
from harness.etcd import send_to_etcd


def run_with_certificate(cluster, credentials_file, directory, *arguments):
    """Runs a command from a copy of the administration directory that has another certificate."""
    shutil.copytree(cluster.directory / "admin", directory / "admin", dirs_exist_ok=True)
    shutil.copy(credentials_file, directory / "admin/credentials.pem")
    (directory / "cluster.toml").write_text((cluster.directory / "cluster.toml").read_text().replace("[local]", ""))
    return run_hexad(*arguments, "--dir", directory, check=False)


@pytest.mark.parametrize("holder", ["storage-a1", "controller-a", "server-a1"])
def test_certificate_of_a_process_cannot_administer(cluster, tmp_path, holder):
    cluster.allow_log_pattern("does not permit")
    credentials_file = cluster.directory / holder / "credentials.pem"
    for command in ("user create guest", "user password hexad", "node drain storage-b1 --cancel", "member list"):
        result = run_with_certificate(cluster, credentials_file, tmp_path, *command.split())
        assert result.returncode == 1 and f"certificate of {holder} does not permit" in result.stderr, command
    assert cluster.run_command("user", "list").stdout == "hexad\tread-write\n"
    cluster.open_connection().close()


def test_storage_node_writes_only_its_own_records(cluster):
    def write_key(key):
        put = {"request_put": {"key": base64.b64encode(key.encode()).decode()}}
        return send_to_etcd(cluster, "storage-a1", "port", "POST", "/v3/kv/txn",
                            {"compare": [], "success": [put], "failure": []})[0]

    cluster.allow_log_pattern("does not permit")
    assert write_key("/hexad/former_disks/storage-a1/0000000000000001") == 200
    assert write_key("/hexad/former_disks/storage-a2/0000000000000001") == 403
    assert write_key("/hexad/controller") == 403


def test_peer_port_of_etcd_accepts_only_members(cluster):
    assert send_to_etcd(cluster, "etcd-b1", "peer_port", "GET", "/members")[0] == 200
    with pytest.raises((ssl.SSLError, ConnectionError)):
        send_to_etcd(cluster, "storage-a1", "peer_port", "GET", "/members")


def test_removed_node_is_refused_even_after_its_name_is_reused(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.change_processes("node", "drain", "storage-b3")
    cluster.change_processes("node", "remove", "storage-b3")
    old_directory = shutil.copytree(cluster.directory / "storage-b3", tmp_path / "storage-b3")
    cluster.change_processes("node", "add", "storage-b3", "--site", "b")
    cluster.wait_until_healthy()
    result = run_hexad("storage", "--dir", old_directory, check=False, timeout_s=DEFAULT_TIMEOUT_S)
    assert result.returncode == 1 and "the certificate of storage-b3 has been revoked" in result.stderr
    cluster.wait_until_healthy()


def test_revoked_operator_is_refused_by_every_process(create_cluster, tmp_path):
    def is_refused_everywhere():
        status = json.loads(run_with_certificate(cluster, old_file, tmp_path, "status", "--json").stdout)
        return (status["controller"] is None and len(status["unhealthy_etcd_members"]) == 9
                and all(server["role"] == "down" for server in status["servers"]))

    cluster = create_cluster()
    old_file = shutil.copy(cluster.directory / "admin/credentials.pem", tmp_path / "old.pem")
    assert not is_refused_everywhere()
    assert "NAME: expected" in cluster.run_command("certificates", "revoke", "storage-z9", check=False).stderr
    cluster.run_command("certificates", "revoke", "admin")
    wait_until(is_refused_everywhere, "the old certificate is refused")
    assert "has been revoked" in run_with_certificate(cluster, old_file, tmp_path, "user", "list").stderr
    cluster.wait_until_healthy()


def issue_certificate_without_kind(cluster, name):
    """As release 0.1.0 did."""
    admin = cluster.directory / "admin"
    credentials = subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", "-",
         "-subj", f"/CN={name}", "-CA", admin / "ca.crt", "-CAkey", admin / "ca.key",
         "-addext", "basicConstraints=critical,CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"],
        capture_output=True, text=True, check=True).stdout
    (cluster.directory / name / "credentials.pem").write_text(credentials)


def test_certificates_without_a_kind_get_that_of_their_name(create_cluster, tmp_path):
    # That release had no proxy.
    cluster = create_cluster(proxies=0)
    cluster.bring_down()
    # One member has a new certificate already.
    for name in {"admin", *cluster.list_names()} - {"etcd-c3"}:
        issue_certificate_without_kind(cluster, name)
    cluster.start_processes("etcd-a1")
    cluster.start_processes("all")
    cluster.wait_until_healthy()
    cluster.open_connection().execute("CREATE TABLE created (id int)")
    cluster.check_logs()
    cluster.allow_log_pattern("does not permit")
    result = run_with_certificate(cluster, cluster.directory / "storage-a1/credentials.pem", tmp_path, "user", "list")
    assert "the storage certificate of storage-a1 does not permit" in result.stderr

    cluster.bring_down()
    cluster.bring_up()
    with pytest.raises((ssl.SSLError, ConnectionError)):
        send_to_etcd(cluster, "storage-a1", "peer_port", "GET", "/members")


def test_member_with_a_certificate_without_kind_waits_for_a_new_one(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0)
    cluster.cut_power("etcd-c3")
    issue_certificate_without_kind(cluster, "etcd-c3")
    log_file = cluster.directory / "etcd-c3/log"
    command = [cluster.binary, "etcd", "--dir", log_file.parent]
    with log_file.open("w") as log, subprocess.Popen(command, stderr=log) as member:
        try:
            wait_until(lambda: "members refuse its certificate" in log_file.read_text(), "the member names the cause")
            assert not (cluster.directory / "etcd-c3/data/member.retired").exists()
            cluster.run_command("init")
            cluster.wait_for_status(lambda status: not status["unhealthy_etcd_members"], "the member has rejoined")
        finally:
            member.terminate()


def test_revocation_is_refused_while_the_clock_is_behind_the_certificate(create_cluster):
    cluster = create_cluster(no_servers=True, nodes_per_site=2, replicas=0)
    # Hexad's own certificates are valid from a day before their issue, so this one counts as issued tomorrow.
    issue_certificate_without_kind(cluster, "server-a1")
    credentials_file = cluster.directory / "server-a1/credentials.pem"
    credentials = credentials_file.read_text()
    result = cluster.run_command("certificates", "revoke", "server-a1", check=False)
    assert result.returncode == 1 and "this host's clock" in result.stderr
    assert credentials_file.read_text() == credentials
