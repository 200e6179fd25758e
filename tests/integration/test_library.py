"""A cluster whose volume belongs to a program that embeds the volume library."""

import contextlib
import signal
import subprocess

from harness import BINARY, DEFAULT_TIMEOUT_S, wait_until


@contextlib.contextmanager
def run_host(cluster, name, output_file):
    addresses = [f"127.0.0.1:{cluster.get_process_config(process)['port']}" for process in (name, "etcd-a1")]
    site = cluster.get_process_config(name)["site"]
    command = [BINARY.parent / "embedding_host", cluster.directory / name, name, site, *addresses]
    with output_file.open("w") as output, subprocess.Popen(command, stdout=output) as host:
        try:
            wait_until(lambda: "commit: " in output_file.read_text() or host.poll() is not None, f"{name}'s commit")
            assert "commit: OK" in output_file.read_text()
            yield host
        finally:
            host.kill()


def test_deposed_host_is_not_executed_again(create_cluster, tmp_path):
    cluster = create_cluster(no_servers=True, nodes_per_site=2)
    output_file = tmp_path / "first.txt"
    with run_host(cluster, "server-a1", output_file) as first_host:
        first_host.send_signal(signal.SIGSTOP)
        with run_host(cluster, "server-b1", tmp_path / "second.txt"):
            first_host.send_signal(signal.SIGCONT)
            assert first_host.wait(DEFAULT_TIMEOUT_S) == 0, output_file.read_text()
    assert output_file.read_text().splitlines() == [
        "started",
        "read: FAILED_PRECONDITION: a function that suspends was called outside a fiber; use RunFiber or Spawn",
        "commit: OK",
        "commit: UNAVAILABLE: this server is not the writer",
    ]


def test_no_servers_flag_is_kept(create_cluster):
    cluster = create_cluster(no_servers=True, nodes_per_site=2)
    sql_names = cluster.list_names("server") + cluster.list_names("proxy")
    cluster.bring_down()
    cluster.bring_up()
    cluster.kill_processes("storage-a1")
    cluster.start_processes("site-a")
    assert cluster.get_pid("storage-a1")
    assert [name for name in sql_names if cluster.get_pid(name)] == []
    cluster.start_processes("all", "server-b1")
    assert [name for name in sql_names if cluster.get_pid(name)] == ["server-b1"]


def test_status_does_not_advise_starting_the_servers_of_another_engines_cluster(create_cluster):
    cluster = create_cluster(no_servers=True, nodes_per_site=2, replicas=0)
    status = cluster.wait_for_status(lambda status: "no server is the writer" in status["wait"], "the volume exists")
    assert "hexad local start" not in status["wait"] and "--no-servers" in status["wait"]
