"""The command line, local clusters, deployments from a cluster file, and the installed files."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess

import psycopg
import pytest

from harness import BINARY, DEFAULT_TIMEOUT_S, REPOSITORY, Cluster, run_hexad, wait_until


@pytest.mark.parametrize("arguments, expected_message", [
    (["local", "up", "--nodes-per-sight", "3"], "unknown argument: --nodes-per-sight"),
    (["local", "up", "--nodes-per-site", "1"], "--nodes-per-site"),
    (["local", "up", "--etcd-members", "4"], "--etcd-members"),
    (["local", "up", "--segment-size", "10G"], "--segment-size: expected a size"),
    (["local", "up", "--set", "storage.redo=1GiB"], "defaults.storage.redo: unknown key"),
    (["status"], "cluster.toml: No such file"),
    (["storage"], "process.toml: No such file"),
])
def test_wrong_arguments_are_named(tmp_path, arguments, expected_message):
    result = run_hexad(*arguments, "--dir", tmp_path, check=False)
    assert result.returncode != 0 and expected_message in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_down_keeps_data_and_releases_namespaces(create_cluster):
    def list_namespaces():
        return subprocess.run(["ip", "netns", "list"], capture_output=True, text=True, check=True).stdout

    cluster = create_cluster(netns=True)
    namespace = subprocess.check_output(["ip", "netns", "identify", str(cluster.get_pid("server-a1"))], text=True)
    cluster.open_connection().execute("CREATE TABLE kept (id int); INSERT INTO kept VALUES (7)")
    cluster.pause_processes("storage-b1")
    cluster.partition_site("c")
    cluster.bring_down()
    assert not any(map(cluster.get_pid, cluster.list_names()))
    assert namespace.strip().removesuffix("-a") not in list_namespaces()
    assert cluster.get_status()["writer"] is None

    assert "--replicas" in cluster.run_command("local", "up", "--replicas", 1, check=False).stderr
    cluster.bring_up()
    assert cluster.open_connection().execute("SELECT id FROM kept").fetchall() == [(7,)]


def test_three_etcd_members_fail_over_after_a_site_loss(create_cluster):
    cluster = create_cluster(etcd_members=3, nodes_per_site=2)
    assert cluster.list_names("etcd") == ["etcd-a1", "etcd-b1", "etcd-c1"]
    result = cluster.run_command("local", "up", "--etcd-members", 9, check=False)
    assert "--etcd-members: the existing cluster has 3, not 9" in result.stderr
    cluster.open_connection().execute("CREATE TABLE kept (id int); INSERT INTO kept VALUES (7)")
    writer_name = cluster.wait_for_writer()
    cluster.kill_processes("site-" + cluster.get_process_config(writer_name)["site"])
    cluster.wait_for_writer(excluded_name=writer_name)
    assert cluster.open_connection().execute("SELECT id FROM kept").fetchall() == [(7,)]


def test_up_reports_process_that_cannot_start(create_cluster):
    cluster = create_cluster()
    cluster.bring_down()
    cluster.allow_log_pattern("cannot start storage-b2")
    with socket.create_server(("127.0.0.1", cluster.get_process_config("storage-b2")["metrics_port"])):
        result = cluster.run_command("local", "up", check=False)
    assert "storage-b2 has exited" in result.stderr and "Address already in use" in result.stderr
    assert not any(map(cluster.get_pid, cluster.list_names()))


def test_processes_survive_hangup(create_cluster):
    cluster = create_cluster()
    for name in cluster.list_names():
        os.kill(cluster.get_pid(name), signal.SIGHUP)
    cluster.run_command("status", "--wait", DEFAULT_TIMEOUT_S)
    cluster.check_processes()


def test_wiped_cluster_starts_empty(create_cluster):
    cluster = create_cluster()
    cluster.open_connection().execute("CREATE TABLE lost (id int)")
    assert "got \"storage-z9\"" in cluster.run_command("local", "wipe", "storage-a1", "storage-z9", check=False).stderr
    cluster.wipe_processes("all")
    cluster.bring_up()
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.open_connection().execute("SELECT * FROM lost")


def test_example_cluster_file_is_valid(tmp_path):
    result = run_hexad("init", shutil.copy(REPOSITORY / "packaging/cluster.toml", tmp_path))
    # The example cannot name a bucket, so its [backup] table is a comment.
    assert re.fullmatch(r"warning: the cluster has no backup, .*\n", result.stderr)
    assert (tmp_path / "storage-c3/process.toml").exists()
    # An application's machine learns only of the servers, and no other process needs a restart for a new proxy.
    proxy_text = (tmp_path / "proxy-a1/process.toml").read_text()
    assert set(re.findall(r"^\[\[(\w+)", proxy_text, re.M)) == {"proxy", "server"}
    assert "proxy" not in (tmp_path / "server-a1/process.toml").read_text()


def test_processes_run_from_copied_directories(create_cluster, tmp_path):
    # A stopped local cluster keeps its ports reserved.
    template = create_cluster(no_servers=True)
    template.bring_down()
    text = (template.directory / "cluster.toml").read_text().replace("[local]", "")
    cluster_file = tmp_path / "operator/production.toml"
    cluster_file.parent.mkdir()
    cluster_file.write_text(re.sub(r"^site = ", 'host = "localhost"\nsite = ', text, flags=re.M))
    commands = re.findall(r"hexad (\w+) --dir (\S+)", run_hexad("init", cluster_file).stdout)

    with contextlib.ExitStack() as cleanup:
        for kind, name in commands:
            directory = shutil.copytree(cluster_file.parent / name, tmp_path / name)
            log = cleanup.enter_context((directory / "log").open("w"))
            process = cleanup.enter_context(subprocess.Popen([BINARY, kind, "--dir", directory], stderr=log))
            cleanup.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            cleanup.callback(process.kill)
        run_hexad("status", cluster_file, "--wait", DEFAULT_TIMEOUT_S)
        dsn = run_hexad("dsn", "--dir", cluster_file).stdout.strip()
        run_hexad("bench", "--dsn", f"{dsn} sslmode=verify-full", "--accounts=1000", "--connections=4", "--duration=1")
        psycopg.connect(run_hexad("dsn", "--proxy", "--dir", cluster_file).stdout, sslmode="verify-full").close()
        run_hexad("verify", cluster_file)
        assert "no [local] table" in run_hexad("local", "wipe", "all", "--dir", cluster_file, check=False).stderr
        Cluster(tmp_path).check_logs()


def test_installed_units_are_valid(tmp_path):
    subprocess.run(["cmake", "--install", BINARY.parent, "--component", "hexad", "--prefix", tmp_path / "usr"],
                   stdout=subprocess.PIPE, check=True)
    shutil.copytree("/lib/systemd/system", tmp_path / "lib/systemd/system", symlinks=True)
    units = [f"hexad-{kind}@{kind}-a1.service" for kind in ("etcd", "storage", "controller", "server", "proxy")]
    result = subprocess.run(["systemd-analyze", "verify", f"--root={tmp_path}", *units], capture_output=True, text=True)
    assert (result.returncode, result.stdout + result.stderr) == (0, "")
    shutil.rmtree(tmp_path / "usr")


def test_installed_manual_includes_upgrade_steps(tmp_path):
    subprocess.run(["cmake", "--install", BINARY.parent, "--component", "hexad", "--prefix", tmp_path / "usr"],
                   stdout=subprocess.PIPE, check=True)
    unit = (tmp_path / "usr/lib/systemd/system/hexad-server@.service").read_text()
    manual_file = tmp_path / re.search(r"Documentation=file:/(.*)", unit)[1]
    for link in ("../CHANGELOG.md", "../README.md"):
        assert link in manual_file.read_text() and (manual_file.parent / link).is_file()
    shutil.rmtree(tmp_path / "usr")


def test_installed_library_stores_pages_without_engine(create_cluster, tmp_path):
    prefix, build_directory = tmp_path / "prefix", tmp_path / "build"
    cache = (BINARY.parent / "CMakeCache.txt").read_text()
    sanitizer = re.search(r"^HEXAD_SANITIZER:STRING=(.*)", cache, re.M)[1]
    for arguments in (
        ["--install", BINARY.parent, "--prefix", prefix],
        ["-S", prefix / "share/hexad/examples/page_store", "-B", build_directory, "-G", "Ninja",
         f"-DCMAKE_PREFIX_PATH={prefix}", f"-DCMAKE_CXX_FLAGS={sanitizer and '-fsanitize=' + sanitizer}"],
        ["--build", build_directory],
    ):
        subprocess.run(["cmake", *arguments], stdout=subprocess.PIPE, check=True)
    subprocess.run([prefix / "bin/hexad", "--version"], check=True)

    cluster = create_cluster(no_servers=True)
    addresses = [f"127.0.0.1:{cluster.get_process_config(name)['port']}" for name in ("server-a1", "etcd-a1")]
    command = [build_directory / "page_store", cluster.directory / "server-a1", *addresses]
    subprocess.run([*command, "first"], check=True)
    cluster.allow_log_pattern("belongs to the engine")
    cluster.run_command("local", "start", "server-b1", check=False)
    wait_until(lambda: 'belongs to the engine "page_store"' in cluster.read_log("server-b1"), "a refusal")
    assert subprocess.check_output([*command, "second"], text=True) == "Notes:\nfirst\nsecond\n"

    sql_cluster = create_cluster()
    with sql_cluster.open_connection() as connection:
        connection.execute("CREATE TABLE owned (id int PRIMARY KEY); INSERT INTO owned VALUES (1), (2), (3)")
    sql_cluster.kill_processes("server")
    addresses = [f"127.0.0.1:{sql_cluster.get_process_config(name)['port']}" for name in ("server-a1", "etcd-a1")]
    result = subprocess.run([command[0], sql_cluster.directory / "server-a1", *addresses, "note"],
                            capture_output=True, text=True)
    assert result.returncode != 0 and 'belongs to the engine "hexad-sql"' in result.stderr
    sql_cluster.bring_up()
    with sql_cluster.open_connection() as connection:
        assert connection.execute("SELECT count(*) FROM owned").fetchone() == (3,)
    sql_cluster.verify_copies()
    shutil.rmtree(prefix)
