#!/usr/bin/python3
"""After the runbook's "Replace a lost site", the former hosts of the site's server and controller boot again.

Expected: every failover leaves a writer that `hexad dsn` finds, the former processes exit with status 0, and the new
server can become the writer. In the control the former hosts stay down.
"""
import os

import psycopg

from harness import check_result, insert_rows, run_case, wait_until

ROW_COUNT = 1000


def replace_site(cluster):
    lost_names = [name for name in cluster.tables if "-c" in name]
    cluster.kill_processes(*lost_names)
    for name in lost_names:
        os.rename(cluster.get_directory(name), cluster.get_directory(name + "_former"))
        cluster.define_process(name)
    check_result(cluster.write_cluster_file())
    cluster.check_command("member", "replace", "etcd-c1")
    cluster.deploy_processes(*lost_names)
    cluster.check_command("status", "--wait", "90")
    for kind in ("etcd", "controller", "server"):
        for name in sorted(set(cluster.list_names(kind)) - set(lost_names), reverse=True):
            cluster.stop_processes(name)
            cluster.deploy_processes(name)
            cluster.check_command("status", "--wait", "90")


def try_commit(cluster):
    try:
        with cluster.open_connection() as connection:
            return connection.execute("UPDATE ledger SET payload = %s", [os.urandom(8).hex()]).rowcount == ROW_COUNT
    except psycopg.Error:
        return False


def find_fault(cluster, is_control):
    cluster.create_cluster()
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, ROW_COUNT)
    replace_site(cluster)

    # Without a competitor, the former server wins the election unless it exits.
    server_names = cluster.list_names("server")
    cluster.kill_processes(*server_names)
    former_names = [] if is_control else ["server-c1_former", "controller-c1_former"]
    for name in former_names:
        cluster.start_process(name)
    wait_until(lambda: not any(map(cluster.is_running, former_names)), 30)
    cluster.start_process("server-c1")
    if not wait_until(lambda: try_commit(cluster), 35):
        return f"no commit through `hexad dsn` for 35 s:\n{cluster.check_command('status')}"
    exit_statuses = {name: cluster.processes[name].poll() for name in former_names}
    if any(status != 0 for status in exit_statuses.values()):
        return f"expected exit status 0, got {exit_statuses}"

    for name in ("server-a1", "server-b1", *former_names):
        cluster.start_process(name)
    for failover_number in range(1, 4):
        cluster.check_command("status", "--wait", "90")
        writer = cluster.get_status()["writer"] or "server-c1"
        cluster.kill_processes(writer)
        if not wait_until(lambda: try_commit(cluster), 35):
            return f"no commit through `hexad dsn` for 35 s after failover {failover_number}"
        cluster.start_process(writer)
    return None


if __name__ == "__main__":
    run_case(find_fault)
