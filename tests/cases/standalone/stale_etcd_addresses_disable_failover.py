#!/usr/bin/python3
"""After every etcd member has moved to a new host, the servers reach none of them, and `status --wait` still succeeds.

Only the controllers are restarted, because they are the only processes that the health check reports.
Expected: `status --wait` fails, or a failover works.
"""
import shutil
import signal
import sys
import time

import psycopg

from harness import SITES, DeployedCluster, wait_until


def try_commit(cluster):
    try:
        with cluster.open_connection() as connection:
            connection.execute("INSERT INTO ledger VALUES (1)")
        return True
    except psycopg.Error:
        return False


def main():
    with DeployedCluster() as cluster:
        cluster.create_cluster()
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE ledger (id bigint)")
        for site in SITES:
            name = f"etcd-{site}1"
            cluster.kill_processes(name)
            shutil.rmtree(cluster.get_directory(name))
            cluster.define_process(name)
            cluster.write_cluster_file().check_returncode()
            cluster.run_command("member", "replace", name).check_returncode()
            cluster.deploy_processes(name)
            for controller_name in (f"controller-{controller_site}1" for controller_site in SITES):
                cluster.kill_processes(controller_name, signal_number=signal.SIGTERM)
                cluster.deploy_processes(controller_name)
            time.sleep(5)
            if not cluster.is_healthy(40):
                print(f"OK: `status --wait` fails after {name} moved")
                return 0
        print(f"`status --wait` succeeds:\n{cluster.run_command('status').stdout}")
        cluster.kill_processes(cluster.get_status()["writer"])
        if wait_until(lambda: try_commit(cluster), 45):
            print("OK: commits resumed after the writer was killed")
            return 0
        print(cluster.run_command("status").stdout)
        print("FAULT: no commit for 45 s after the writer was killed, with 2 replicas and 3 of 3 etcd members running")
        return 1


if __name__ == "__main__":
    sys.exit(main())
