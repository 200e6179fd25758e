"""An interrupted `hexad node add` of a removed name cannot be repeated, and the node refuses to start."""
# xfail: known issue
import shutil
import signal
import subprocess

from cases.operator.harness import run_case
from cases.support.script import print_log, require_condition

NODE_NAME = "storage-a3"


def send_signal_to_members(cluster, signal_number):
    for name in cluster.list_names("etcd"):
        cluster.processes[name].send_signal(signal_number)


def find_fault(cluster, is_control):
    host = cluster.define_process(NODE_NAME)
    cluster.create_cluster()
    cluster.check_command("node", "drain", NODE_NAME)
    cluster.check_command("node", "remove", NODE_NAME)
    cluster.kill_processes(NODE_NAME)
    shutil.rmtree(cluster.get_directory(NODE_NAME))

    arguments = ["node", "add", NODE_NAME, "--site", "a", "--host", host]
    if not is_control:
        # A slow etcd only widens the interval in which the interruption has this effect.
        send_signal_to_members(cluster, signal.SIGSTOP)
        with subprocess.Popen([cluster.binary, *arguments, "--dir", cluster.admin_directory]) as command:
            require_condition("the new table", lambda: NODE_NAME in (cluster.directory / "cluster.toml").read_text())
            command.terminate()
        send_signal_to_members(cluster, signal.SIGCONT)
    result = cluster.run_command(*arguments)
    print_log(result.returncode, result.stdout.strip(), result.stderr.strip())
    # `node add` has no flag for metrics_host, whose default address all cases share.
    with open(cluster.directory / "cluster.toml", "a") as file:
        file.write(f'metrics_host = "{host}"\n')
    # Also replaces the revoked certificate, so that only the removal in etcd remains.
    cluster.check_command("init")
    cluster.deploy_processes(NODE_NAME)
    if not cluster.is_healthy(20):
        return f"expected {NODE_NAME} to join, got: {cluster.read_log_lines(NODE_NAME)[-1]}"


run_case(find_fault)
