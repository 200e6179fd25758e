#!/usr/bin/python3
"""A stopped server receives a renewed certificate. Its name then moves to another host, and the former host starts.

Expected: the former process exits with status 0, and `hexad dsn` finds a writer. In the control the former host keeps
the certificate with which it last ran.
"""
import os
import shutil
import time

from former_host_of_server_becomes_writer import ROW_COUNT, try_commit
from harness import check_result, insert_rows, run_case, wait_until

SERVER = "server-c1"
FORMER = SERVER + "_former"
# A server registers its host once a second, and a certificate's issue time has a resolution of one second.
REGISTRATION_DELAY_S = 4


def find_fault(cluster, is_control):
    cluster.create_cluster()
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, ROW_COUNT)
    time.sleep(REGISTRATION_DELAY_S)
    cluster.stop_processes(SERVER)
    os.rename(cluster.get_directory(SERVER), cluster.get_directory(FORMER))
    cluster.check_command("certificates", "renew")
    if not is_control:
        shutil.copy(os.path.join(cluster.admin_directory, SERVER, "credentials.pem"), cluster.get_directory(FORMER))
    time.sleep(2)
    cluster.define_process(SERVER)
    check_result(cluster.write_cluster_file())
    cluster.deploy_processes(SERVER)
    cluster.check_command("status", "--wait", "90")
    time.sleep(REGISTRATION_DELAY_S)

    # Without a competitor, the former server wins the election unless it exits.
    cluster.kill_processes(*cluster.list_names("server"))
    cluster.start_process(FORMER)
    wait_until(lambda: not cluster.is_running(FORMER), 15)
    for name in cluster.list_names("server"):
        cluster.deploy_processes(name)
    has_committed = wait_until(lambda: try_commit(cluster), 30)
    exit_status = cluster.processes[FORMER].poll()
    if has_committed and exit_status == 0:
        return None
    return (f"expected a commit through `hexad dsn` within 30 s and exit status 0 of {FORMER}, "
            f"got {has_committed=} and {exit_status=}:\n{cluster.check_command('status')}")


if __name__ == "__main__":
    run_case(find_fault)
