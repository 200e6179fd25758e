"""`hexad status --wait` passes although a site's storage nodes still run on their former hosts."""
import os
import shutil
import subprocess
import time

from cases.operator.harness import check_result, run_case, wait_until
from cases.support.script import print_log


def start_successor(cluster, name):
    """Starts `name` on its new host with an empty data directory, and returns the key of that process."""
    key = name + ".successor"
    directory = cluster.get_directory(key)
    shutil.copytree(os.path.join(cluster.admin_directory, name), directory)
    with open(directory + ".log", "a") as log_file:
        cluster.processes[key] = subprocess.Popen(
            [cluster.binary, "storage", "--dir", directory], stdout=log_file, stderr=log_file,
            env=os.environ | {"RUNTIME_DIRECTORY": os.path.join(cluster.marker_directory, key)})
    return key


def find_fault(cluster, is_control):
    cluster.create_cluster()
    names = cluster.list_names("storage-a")
    cluster.kill_processes(*names)
    for name in names:
        cluster.define_process(name)
    check_result(cluster.write_cluster_file())
    if not is_control:
        # The former hosts return between steps 1 and 3 of "Replace a lost site".
        for name in names:
            cluster.start_process(name)
        time.sleep(3)
    successor_keys = [start_successor(cluster, name) for name in names]
    wait_until(lambda: not any(map(cluster.is_running, successor_keys)), 15)

    result = cluster.run_command("status", "--wait", 30)
    stopped_keys = [key for key in successor_keys if not cluster.is_running(key)]
    for key in stopped_keys:
        print_log(cluster.read_log_lines(key)[-1])
    print_log(result.returncode, result.stdout, result.stderr)
    if result.returncode == 0 and stopped_keys:
        addresses = {node["name"]: node["address"] for node in cluster.get_status()["nodes"] if node["name"] in names}
        return (f"expected `status --wait` to fail while nothing runs on {[cluster.get_host(name) for name in names]}, "
                f"got exit status 0 with addresses={addresses}")


run_case(find_fault)
