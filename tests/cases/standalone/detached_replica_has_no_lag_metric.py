#!/usr/bin/python3
"""A replica that cannot find the new writer keeps serving old data, and no metric that an alert uses reports it.

The replica has an outdated process.toml, which names only an etcd member that has since stopped.
Expected: the replica refuses reads, or reattaches, or some server exports hexad_replica_lag_seconds above 1.
"""
import os
import re
import signal
import sys
import time
import urllib.request

import psycopg

from harness import SITES, DeployedCluster


def list_lag_values(cluster):
    values = []
    for site in SITES:
        host = cluster.get_host(f"server-{site}1")
        with urllib.request.urlopen(f"http://{host}:7431/metrics") as response:
            values += re.findall(r"^hexad_replica_lag_seconds\S* (\S+)", response.read().decode(), re.MULTILINE)
    return [float(value) for value in values]


def main():
    replica_name = "server-c1"
    with DeployedCluster() as cluster:
        cluster.create_cluster()
        cluster.run_command("switchover", "--to", "server-a1").check_returncode()
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE balances (id bigint PRIMARY KEY, amount bigint)")
            connection.execute("INSERT INTO balances VALUES (1, 100)")
        config_path = os.path.join(cluster.get_directory(replica_name), "process.toml")
        with open(config_path) as file:
            sections = re.split(r"(?m)^(?=\[)", file.read())
        with open(config_path, "w") as file:
            file.write("".join(text for text in sections if not text.startswith("[[etcd]]") or "etcd-c1" in text))
        cluster.kill_processes(replica_name, signal_number=signal.SIGTERM)
        cluster.start_process(replica_name)
        cluster.run_command("status", "--wait", "30").check_returncode()
        with cluster.open_connection("--server", replica_name) as connection:
            connection.execute("SELECT amount FROM balances")
        cluster.kill_processes("etcd-c1")
        time.sleep(3)
        cluster.run_command("switchover", "--to", "server-b1").check_returncode()
        with cluster.open_connection() as connection:
            for _ in range(60):
                connection.execute("UPDATE balances SET amount = amount - 1")
                time.sleep(1)
        try:
            with cluster.open_connection("--server", replica_name) as connection:
                (amount,) = connection.execute("SELECT amount FROM balances").fetchone()
        except psycopg.Error as error:
            print(f"OK: {replica_name} refuses the read: {error}")
            return 0
        lag_values = list_lag_values(cluster)
        print(f"amount is 40 on the writer and {amount} on {replica_name}; hexad_replica_lag_seconds: {lag_values}")
        return 0 if amount == 40 or any(value > 1 for value in lag_values) else 1


if __name__ == "__main__":
    sys.exit(main())
