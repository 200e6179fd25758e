"""If etcd is lost in a volume's first seconds, the rebuilt volume has no engine name, and every server refuses it."""
# xfail: known issue
import shutil
import time

import psycopg

from cases.support.deployed_cluster import DeployedCluster, check_result
from cases.support.script import print_log, require_condition, run_case

# Above the longest interval between a node's registration checks.
CONTROL_DELAY_SECONDS = 12


def try_statement(cluster, statement):
    """Returns the command tag, or None."""
    try:
        return cluster.open_connection().execute(statement).statusmessage
    except psycopg.OperationalError:
        return None


def find_fault(is_control):
    with DeployedCluster() as cluster:
        cluster.settings = '[defaults.storage]\nredo_memory = "32MiB"\n[defaults.server]\ncache_size = "64MiB"\n'
        cluster.define_processes()
        check_result(cluster.write_cluster_file())
        cluster.deploy_processes(*cluster.tables)
        require_condition("a commit", lambda: try_statement(cluster, "CREATE TABLE IF NOT EXISTS items (id int)"))
        if is_control:
            time.sleep(CONTROL_DELAY_SECONDS)
        members = cluster.list_names("etcd")
        cluster.kill_processes(*members)
        for name in members:
            shutil.rmtree(cluster.get_directory(name) + "/data")
            cluster.start_process(name)
        print_log(cluster.check_command("metadata", "rebuild"))
        if not cluster.is_healthy(20) or try_statement(cluster, "SELECT * FROM items") != "SELECT 0":
            return f"expected an open volume, got: {cluster.read_log_lines('server-a1')[-1]}"


run_case(find_fault)
