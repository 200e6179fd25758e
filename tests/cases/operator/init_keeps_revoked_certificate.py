#!/usr/bin/python3
"""A proxy that is removed and later added again, both as the runbook says, gets its revoked certificate from `init`.

Expected: a login through the added proxy succeeds. The control adds it under another name.
"""
import time

import psycopg

from harness import check_result, run_case


def add_proxy(cluster, name):
    host = f"{cluster.subnet}.200"
    cluster.tables[name] = (f'[[proxy]]\nname = "{name}"\nsite = "a"\nhost = "{host}"\nmetrics_host = "{host}"\n'
                            'server_wait_timeout = "3s"\nthread_count = 1\n')
    check_result(cluster.write_cluster_file())
    cluster.deploy_processes(name)
    time.sleep(1)
    return cluster.check_command("dsn", "--proxy", name).strip()


def find_fault(cluster, is_control):
    cluster.create_cluster()
    psycopg.connect(add_proxy(cluster, "proxy-a1")).close()
    cluster.stop_processes("proxy-a1")
    del cluster.tables["proxy-a1"]
    check_result(cluster.write_cluster_file())
    cluster.check_command("certificates", "revoke", "proxy-a1")
    time.sleep(6)
    try:
        psycopg.connect(add_proxy(cluster, "proxy-a2" if is_control else "proxy-a1")).close()
    except psycopg.OperationalError as error:
        return f"the login through the added proxy failed: {error}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
