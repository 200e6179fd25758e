#!/usr/bin/python3
"""While the servers delay their claims after 256 short terms, `hexad status` promises a writer "within seconds".

The short terms are planned switchovers. The control has 10 of them instead of 290. Takes two to three minutes.
"""
from harness import Cluster, print_log, require_condition, run_case, wait_until

SETTINGS = ("server.max_spin_duration=0us", "storage.max_spin_duration=0us")
SERVERS = ("server-b1", "server-c1", "server-a1")


def find_fault(is_control):
    with Cluster(nodes_per_site=2, replica_count=2, settings=SETTINGS) as cluster:
        cluster.create_rows(1)
        for index in range(10 if is_control else 290):
            require_condition("a switchover", lambda: cluster.run_command(
                "switchover", "--to", SERVERS[index % len(SERVERS)], check=False).returncode == 0)
        require_condition("a healthy cluster", lambda: cluster.wait_until_healthy(30))
        cluster.run_local("kill", "writer")
        if wait_until(lambda: cluster.try_statement("UPDATE items SET body = 'x'") == "UPDATE 1", 15):
            return None
        status_line = cluster.get_status_line()
        print_log("status:", status_line)
        for server in SERVERS:
            print_log(server, *[line for line in cluster.read_log(server).splitlines() if "consecutive" in line][-1:])
        if "within seconds" in status_line:
            return f"expected a writer or the cause of the wait 15 s after the writer's crash, got: {status_line}"
        return None


run_case(find_fault)
