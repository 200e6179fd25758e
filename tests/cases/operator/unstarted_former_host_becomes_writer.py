#!/usr/bin/python3
"""A server's directory is copied to a new host, which fails before the first start. The server moves to a third host
as documented, and the second host later boots.

Expected: the former process exits with status 0, and `hexad dsn` finds a writer. In the control it had run once.
"""
import os
import shutil
import time

from former_host_of_server_becomes_writer import ROW_COUNT, try_commit
from harness import check_result, insert_rows, run_case, wait_until

SERVER = "server-c1"
FORMER = SERVER + "_former"
REGISTRATION_DELAY_S = 3


def find_fault(cluster, is_control, deletes_credentials=False):
    cluster.create_cluster()
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, ROW_COUNT)
    time.sleep(REGISTRATION_DELAY_S)
    cluster.stop_processes(SERVER)
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    shutil.copytree(os.path.join(cluster.admin_directory, SERVER), cluster.get_directory(FORMER))
    if deletes_credentials:
        os.remove(os.path.join(cluster.admin_directory, SERVER, "credentials.pem"))
    if is_control:
        cluster.start_process(FORMER)
    time.sleep(REGISTRATION_DELAY_S)
    if is_control:
        cluster.stop_processes(FORMER)
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    cluster.deploy_processes(SERVER)
    cluster.check_command("status", "--wait", "90")
    time.sleep(REGISTRATION_DELAY_S)

    # Without a competitor, the former server wins the election unless it exits.
    cluster.kill_processes(*cluster.list_names("server"))
    cluster.start_process(FORMER)
    wait_until(lambda: not cluster.is_running(FORMER), 10)
    cluster.deploy_processes(*cluster.list_names("server"))
    has_committed = wait_until(lambda: try_commit(cluster), 30)
    exit_status = cluster.processes[FORMER].poll()
    if has_committed and exit_status == 0:
        return None
    return f"expected a commit within 30 s and exit status 0 of {FORMER}, got {has_committed=} and {exit_status=}"


if __name__ == "__main__":
    run_case(find_fault)
