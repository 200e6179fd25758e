#!/usr/bin/python3
"""After the documented change of `port`, one etcd member at a time, running processes never reach etcd again.

Each of three members is restarted with a new port, and `status --wait` passes after each. The writer is then killed.
The control also waits 7 s after each member.
"""
import re
import time

from harness import run_case, wait_until

# The processes read the addresses every 5 s, so one round can miss the fault.
MAX_ROUND_COUNT = 5


def change_ports(cluster, port, delay):
    for name in cluster.list_names("etcd"):
        cluster.tables[name] = re.sub(r"(?m)^port = .*\n", "", cluster.tables[name]) + f"port = {port}\n"
        cluster.write_cluster_file()
        cluster.stop_processes(name)
        cluster.deploy_processes(name)
        print(f"{name} has port={port}, and is_healthy={cluster.is_healthy(10)}")
        time.sleep(delay)


def has_followed(cluster, name, port):
    return any("trying etcd's members at" in line and f":{port}" in line for line in cluster.read_log_lines(name))


def find_fault(cluster, is_control):
    cluster.create_cluster()
    for port in range(7500, 7500 + (1 if is_control else MAX_ROUND_COUNT)):
        change_ports(cluster, port, 7 if is_control else 0)
        time.sleep(6 + port % 3)
        if not any(has_followed(cluster, name, port) for name in cluster.list_names("server")):
            break
    status = cluster.get_status()
    print(cluster.check_command("status"))
    if status["unhealthy_etcd_members"] or not status["writer"]:
        raise RuntimeError("expected three healthy etcd members and a writer")
    cluster.kill_processes(status["writer"])
    if wait_until(lambda: cluster.get_status()["is_writable"], 30):
        return None
    return f"no failover 30 s after the writer's end, with etcd healthy. Status: {cluster.get_status()['wait']}"


if __name__ == "__main__":
    run_case(find_fault)
