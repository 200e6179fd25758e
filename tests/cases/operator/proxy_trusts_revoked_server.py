#!/usr/bin/python3
"""A proxy sends new sessions to a server whose certificate is revoked (M1, proxies).

Expected: 7 s after both replicas' certificates are revoked, a new proxy's read port gives no session. The control also
stops those replicas.
"""
import time

import psycopg

from harness import check_result, run_case

REPLICAS = ["server-b1", "server-c1"]


def find_fault(cluster, is_control):
    cluster.create_cluster()
    cluster.define_process("proxy-c1")
    cluster.tables["proxy-c1"] += 'server_wait_timeout = "3s"\nthread_count = 1\n'
    check_result(cluster.write_cluster_file())
    cluster.deploy_processes("proxy-c1")
    time.sleep(1)
    dsn = cluster.check_command("dsn", "--proxy", "proxy-c1", "--replicas").strip()
    psycopg.connect(dsn).close()
    for name in REPLICAS:
        cluster.check_command("certificates", "revoke", name)
    time.sleep(7)
    if is_control:
        cluster.kill_processes(*REPLICAS)
    # The restart rules out connections that were open at the revocation.
    cluster.stop_processes("proxy-c1")
    cluster.start_process("proxy-c1")
    time.sleep(1)
    try:
        psycopg.connect(dsn, autocommit=True).execute("SELECT 1")
    except psycopg.OperationalError as error:
        print(error)
        return None
    return "the proxy opened a session on a replica whose certificate was revoked 8 s earlier"


if __name__ == "__main__":
    run_case(find_fault)
