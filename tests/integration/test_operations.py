"""The runbook's procedures, under load."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import DEFAULT_TIMEOUT_S, REPOSITORY, wait_until

ALERT_RULES = REPOSITORY / "packaging/alerts.yml"


def get_copy_count(status, name):
    return sum(node["full_copy_count"] for node in status["nodes"] if node["name"] == name)


def read_certificate_expiry(cluster, name):
    return float(re.search(r"^hexad_certificate_expiry_timestamp_seconds (\S+)", cluster.fetch_metrics(name), re.M)[1])


def try_login(cluster, **options):
    try:
        return cluster.open_connection("server-a1", **options)
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error)
        return None


def test_added_node_receives_copies_and_drained_node_loses_them(create_cluster, start_load):
    cluster = create_cluster(nodes_per_site=2, segments=12, settings={"controller.rebalance_delay": "1s"})
    load = start_load(cluster.dsn)
    assert "add a node first" in cluster.run_command("node", "drain", "storage-a1", check=False).stderr

    cluster.change_processes("node", "add", "storage-a3", "--site", "a")
    cluster.wait_for_status(lambda status: get_copy_count(status, "storage-a3") >= 6, "copies are rebalanced")
    assert cluster.run_command("node", "remove", "storage-a1", check=False).returncode == 1

    cluster.run_command("node", "drain", "storage-a1")
    assert get_copy_count(cluster.get_complete_status(), "storage-a1") == 0
    cluster.change_processes("node", "remove", "storage-a1")
    assert cluster.list_names("storage", "a") == ["storage-a2", "storage-a3"]
    load.finish_without_failures()
    cluster.verify_copies()


@pytest.mark.parametrize("is_dead", [False, True], ids=["live", "dead"])
def test_replace_node(create_cluster, start_load, is_dead):
    cluster = create_cluster(nodes_per_site=2)
    load = start_load(cluster.dsn)
    if is_dead:
        cluster.wipe_processes("storage-b1")
    cluster.change_processes("node", "replace", "storage-b1", "storage-b3")
    status = cluster.wait_until_healthy()
    assert get_copy_count(status, "storage-b3") == status["segment_count"]
    assert "storage-b1" not in cluster.list_names()
    load.finish_without_failures()
    cluster.verify_copies()


def test_replace_etcd_member(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    old_members = set(cluster.run_command("member", "list").stdout.splitlines())
    cluster.kill_processes("etcd-c1")
    cluster.change_processes("member", "replace", "etcd-b2")
    cluster.wait_until_healthy()
    (new_member,) = set(cluster.run_command("member", "list").stdout.splitlines()) - old_members
    assert "etcd-b2" in new_member

    cluster.kill_processes("etcd-a1", "etcd-a2", "etcd-a3")
    assert "needs 5 other healthy" in cluster.run_command("member", "replace", "etcd-b1", check=False).stderr
    load.finish_without_failures()


def test_wiped_etcd_members_rejoin_together(create_cluster):
    cluster = create_cluster()
    names = ("etcd-a1", "etcd-a2", "etcd-a3")
    for _ in range(3):
        cluster.wipe_processes(*names)
        cluster.start_processes(*names)
        assert cluster.wait_until_healthy()["unhealthy_etcd_members"] == []


def test_rolling_restart(create_cluster, start_load):
    def restart_process(name):
        cluster.stop_processes(name)
        cluster.start_processes(name)
        cluster.run_command("status", "--wait", DEFAULT_TIMEOUT_S)

    cluster = create_cluster()
    load = start_load(cluster.dsn)
    for name in cluster.list_names():
        if name != "server-a1":
            restart_process(name)
    load.finish_without_failures()

    load = start_load(cluster.dsn)
    restart_process("server-a1")
    load.wait_for_commits()
    assert load.finish_and_verify()["lost_connections"] == 16, "each connection should move exactly once"
    assert "handing the writer role to" in cluster.read_log("server-a1")
    cluster.verify_copies()


def test_clients_do_not_return_to_a_writer_that_hands_over(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    cluster.stop_processes("server-a1")
    cluster.start_processes("server-a1")
    cluster.run_command("status", "--wait", DEFAULT_TIMEOUT_S)
    load.wait_for_commits()
    assert load.finish_and_verify()["lost_connections"] == 16


def test_status_waits_for_current_reports(create_cluster):
    # The controller takes 2 s to declare a paused node silent, and until then counts its copies.
    cluster = create_cluster()
    cluster.pause_processes("storage-a1")
    result = cluster.run_command("status", "--wait", 1, check=False)
    assert result.returncode == 1 and "not healthy after 1 s" in result.stderr
    cluster.resume_processes("storage-a1")
    cluster.run_command("status", "--wait", DEFAULT_TIMEOUT_S)


def test_certificate_renewal(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    cluster.run_command("certificates", "renew", "--days", 2000)
    min_expiry = time.time() + 1999 * 86400
    for name in cluster.list_names():
        wait_until(lambda: read_certificate_expiry(cluster, name) > min_expiry, f"{name} has its new certificate")

    member = cluster.get_process_config("etcd-a1")
    admin = cluster.directory / "admin"
    handshake = subprocess.run(
        ["openssl", "s_client", "-connect", f"{member['host']}:{member['port']}", "-cert", admin / "credentials.pem"],
        input="", capture_output=True, text=True)
    served_certificate = re.search(r"-----BEGIN CERTIFICATE-----[^-]+", handshake.stdout)[0]
    assert served_certificate in (cluster.directory / "etcd-a1/credentials.pem").read_text()
    load.finish_without_failures()
    cluster.verify_copies()


def test_status_names_growth_that_waits_for_a_controller(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, segments=2, segment_size="4MiB")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, payload text)")
        cluster.kill_processes("controller")
        # Each batch has 0.2 MiB, and the writer requests segments several MiB before it needs them.
        for first_id in range(0, 40_000, 200):
            rows = ",".join(f"({row_id}, '{'x' * 900}')" for row_id in range(first_id, first_id + 200))
            connection.execute(f"INSERT INTO items VALUES {rows}")
            if "growth" in (wait := cluster.get_status()["wait"]):
                break
    assert "`hexad local start controller`" in wait
    cluster.start_processes("controller")
    cluster.wait_until_healthy()


def test_users(cluster):
    cluster.open_connection().execute("CREATE TABLE reports (id int)")
    generated_password = cluster.run_command("user", "create", "analyst", "--read-only").stdout.strip()
    reader = wait_until(lambda: try_login(cluster, user="analyst", password=generated_password), "the user exists")
    assert reader.execute("SELECT count(*) FROM reports").fetchone() == (0,)
    with pytest.raises(psycopg.Error) as refusal:
        reader.execute("INSERT INTO reports VALUES (1)")
    assert refusal.value.sqlstate in ("25006", "42501")
    assert "exists" in cluster.run_command("user", "create", "analyst", check=False).stderr

    new_password = "it's ä secret"
    cluster.run_command("user", "password", "analyst", "--password-stdin", input_text=new_password + "\n")
    wait_until(lambda: try_login(cluster, user="analyst", password=new_password), "the new password works")
    assert not try_login(cluster, user="analyst", password=generated_password)
    assert cluster.run_command("user", "list").stdout == "analyst\tread-only\nhexad\tread-write\n"


def test_changed_password_survives_restart(cluster):
    old_password = (cluster.directory / "admin/password").read_text().strip()
    cluster.run_command("user", "password", "hexad")
    cluster.kill_processes("controller", "server")
    cluster.start_processes("all")
    cluster.wait_until_healthy()
    assert try_login(cluster)
    assert not try_login(cluster, password=old_password)


def test_logs_hold_no_secrets_or_row_values(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE patients (name text PRIMARY KEY); INSERT INTO patients VALUES ('confidential')")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO patients VALUES ('confidential')")
    secrets = [(cluster.directory / "admin" / name).read_text().strip() for name in ("password", "status_password")]
    logs = "".join(cluster.read_log(name) for name in cluster.list_names())
    assert [text for text in [*secrets, "confidential", "SCRAM-SHA-256$", "PRIVATE KEY"] if text in logs] == []


def test_metrics_and_alert_rules(create_cluster, tmp_path):
    cluster = create_cluster(backup=f"file://{tmp_path}/store")
    cluster.wait_until_healthy()
    exported_names = set()
    for name in set(cluster.list_names()) - set(cluster.list_names("etcd")):
        metrics = cluster.fetch_metrics(name)
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
        exported_names.update(re.findall(r"^hexad_\w+", metrics, re.M))
    assert "etcd_server_has_leader 1" in cluster.fetch_metrics("etcd-a1")
    subprocess.run(["promtool", "check", "rules", ALERT_RULES], check=True)
    assert set(re.findall(r"hexad_\w+", ALERT_RULES.read_text())) <= exported_names


@pytest.mark.parametrize("changes_writer", [False, True])
def test_interrupted_verify_resumes(create_cluster, changes_writer):
    cluster = create_cluster(segments=6)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE notes (id bigint PRIMARY KEY, note text)")
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            for row_id in range(20_000):
                copy.write_row((row_id, "n" * 1000))
    expected_counts = cluster.verify_copies().split(" at ")[0]
    assert "no interrupted verification" in cluster.run_command("verify", "--resume", check=False).stderr

    # Only the segments without a copy on this node can be compared.
    cluster.pause_processes("storage-a1")
    command = [cluster.binary, "verify", "--dir", cluster.directory]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert any(re.search(r"comparing the copies: \d+ pages, and [1-9]", line) for line in process.stderr)
        process.terminate()
    cluster.resume_processes("storage-a1")
    if changes_writer:
        cluster.change_processes("switchover")
    cluster.wait_until_healthy()
    assert cluster.run_command("verify", "--resume").stdout.split(" at ")[0] == expected_counts
    assert "no interrupted verification" in cluster.run_command("verify", "--resume", check=False).stderr


def test_verify_finishes_under_load(create_cluster, start_load):
    settings = {"server.max_snapshot_age": "1s", "server.cache_size": "8MiB", "storage.redo_memory": "16MiB"}
    cluster = create_cluster(settings=settings)
    load = start_load(cluster.dsn, accounts=100_000)
    # The paused node delays its first range until the snapshot has expired and the other nodes have collected it.
    cluster.pause_processes("storage-a1")
    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run_command, "verify")
        load.wait_for_commits(second_count=6)
        cluster.resume_processes("storage-a1")
        print(verification.result().stdout)
        assert verification.result().stdout.startswith("OK")
    load.finish_and_verify()
