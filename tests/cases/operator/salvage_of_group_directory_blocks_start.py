"""A salvage by root of a data directory that root owns, and the node's group may write, blocks the node's start."""
import os
import pwd
import shutil
import subprocess

from cases.operator.harness import run_case
from cases.support.script import check_setup, print_log

NODE_NAME = "storage-b1"
# Stands for the user `hexad` of the systemd units.
SERVICE_USER = "nobody"


def find_fault(cluster, is_control):
    check_setup(os.geteuid() == 0, "expected to run as root")
    cluster.create_cluster()
    cluster.stop_processes(NODE_NAME)
    node_directory = cluster.get_directory(NODE_NAME)
    marker_directory = os.path.join(cluster.marker_directory, NODE_NAME)
    binary = shutil.copy(cluster.binary, cluster.root_directory)
    for directory in (cluster.root_directory, cluster.marker_directory):
        os.chmod(directory, 0o755)
    subprocess.run(["chown", "-R", SERVICE_USER, node_directory, marker_directory], check=True)
    # As for a mount point that root owns, and that the service's group may write.
    data_directory = os.path.join(node_directory, "data")
    group_id = pwd.getpwnam(SERVICE_USER).pw_gid
    os.chown(data_directory, 0, group_id)
    os.chmod(data_directory, 0o770)

    result = subprocess.run([binary, "node", "check-disk", "--dir", node_directory, "--accept-data-loss"],
                            user=SERVICE_USER if is_control else None, group=group_id if is_control else None,
                            capture_output=True, text=True)
    print_log(result.returncode, result.stdout.strip(), result.stderr.strip())
    with open(node_directory + ".log", "a") as log_file:
        cluster.processes[NODE_NAME] = subprocess.Popen(
            [binary, "storage", "--dir", node_directory], user=SERVICE_USER, group=group_id, stdout=log_file,
            stderr=log_file, env=os.environ | {"RUNTIME_DIRECTORY": marker_directory})
    if not cluster.is_healthy(20):
        owner = pwd.getpwuid(os.stat(os.path.join(node_directory, "data/manifest")).st_uid).pw_name
        return f"expected {NODE_NAME} to start, got manifest owner={owner}: {cluster.read_log_lines(NODE_NAME)[-1]}"


run_case(find_fault)
