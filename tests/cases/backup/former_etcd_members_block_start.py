"""After a rebuild, the members that kept the former etcd's longer logs take the voting slots at the next power loss."""
import shutil
import time

from cases.support.deployed_cluster import DeployedCluster
from cases.support.script import check_setup, print_log, run_case

TIMEOUT_SECONDS = 45


def cut_power(cluster, names):
    cluster.kill_processes(*names)
    for name in names:
        shutil.rmtree(f"{cluster.marker_directory}/{name}", ignore_errors=True)


def start_processes(cluster, names):
    for name in names:
        cluster.start_process(name)


def find_fault(is_control):
    with DeployedCluster() as cluster:
        cluster.create_cluster(members_per_site=3)
        # The nodes store the engine name within 10 s.
        time.sleep(11)
        members = cluster.list_names("etcd")
        unreachable_members = cluster.list_names("etcd-c")
        lost_members = [name for name in members if name not in unreachable_members]
        # As in any old cluster, the former etcd has a higher term than a new one.
        cut_power(cluster, members)
        start_processes(cluster, members)
        check_setup(cluster.is_healthy(90), "expected etcd to restart after a power loss")

        cut_power(cluster, members)
        for name in members if is_control else lost_members:
            shutil.rmtree(cluster.get_directory(name) + "/data")
        start_processes(cluster, lost_members)
        check_setup("open again" in cluster.check_command("metadata", "rebuild", "--timeout", 90), "expected a writer")
        cluster.open_connection().execute("CREATE TABLE items (id int PRIMARY KEY)")

        cut_power(cluster, list(cluster.tables))
        start_processes(cluster, cluster.tables)
        if cluster.is_healthy(TIMEOUT_SECONDS):
            return None
        for name in members:
            print_log(name, cluster.read_log_lines(name)[-1])
        return f"expected health within {TIMEOUT_SECONDS} s, got: {cluster.get_status_text().splitlines()[0]}"


run_case(find_fault)
