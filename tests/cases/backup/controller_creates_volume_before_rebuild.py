"""While a rebuild waits for one node, a controller creates an empty volume in the new etcd, and servers open it."""
import subprocess
import time

from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import check_setup, print_log, run_case, wait_until

SETTINGS = ["storage.redo_memory=32MiB", "storage.page_cache_size=8MiB"]
FLAGS = {"nodes_per_site": 4, "segments": 1, "replicas": 1, "proxies": 0, "etcd_members": 3, "cache_size": "64MiB"}
COUNT_QUERY = "SELECT count(*) FROM payments"
# Above the controller's creation_timeout of 30 s.
OPERATOR_DELAY_S = 45


def find_fault(is_control):
    with LocalCluster(format_up_arguments(SETTINGS, **FLAGS)) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
            connection.execute("INSERT INTO payments SELECT generate_series(1, 100)")
        # The status then lists the copies, and the nodes have the segment count.
        time.sleep(12)
        copy_nodes = sorted(copy["node"] for copy in cluster.list_copies())
        spare_nodes = sorted(set(cluster.list_names("storage")) - set(copy_nodes))
        check_setup(len(spare_nodes) == 6, f"expected 6 nodes without a copy, got {spare_nodes}")

        # A power loss destroys the disks of etcd, and of two nodes in each site. No copy is lost.
        cluster.run_local("kill", "all")
        cluster.run_local("wipe", "etcd", *(spare_nodes[1:] if is_control else spare_nodes))
        late_node = copy_nodes[0]
        names = [name for kind in ("storage", "controller", "server") for name in cluster.list_names(kind)]
        starter = subprocess.Popen(
            [cluster.binary, "local", "start", *(name for name in names if name != late_node), "--dir",
             cluster.directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.extra_processes.append(starter)
        time.sleep(3)
        refusal = cluster.run_command("metadata", "rebuild", "--timeout", 5, check=False)
        check_setup("do not answer" in refusal.stderr, f"expected a refusal because of {late_node}, got {refusal}")

        def has_writer():
            return cluster.try_statement("SELECT 1", connect_timeout=2) == 1

        if wait_until(has_writer, OPERATOR_DELAY_S, interval=1):
            print_log("before the rebuild:", cluster.try_statement(COUNT_QUERY))
            print_log("a write:", cluster.try_statement("CREATE TABLE refunds (id int)"))
        cluster.run_local("start", late_node, check=False)
        rebuild = cluster.run_command("metadata", "rebuild", check=False)
        print_log((rebuild.stdout + rebuild.stderr).strip())
        wait_until(has_writer, 30, interval=1)
        row_count = cluster.try_statement(COUNT_QUERY)
    if row_count != 100:
        return f"expected row_count=100, got {row_count}. The rebuild printed {rebuild.stderr.strip()!r}"


run_case(find_fault)
