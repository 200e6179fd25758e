#!/usr/bin/python3
"""After a new etcd `port` and a restart of the cluster, processes replace their correct addresses with the old ones.

The control restarts the cluster with the same port.
"""
import time

from harness import check_result, run_case

ATTEMPT_COUNT = 3


def find_fault(cluster, is_control):
    cluster.create_cluster()
    settings = cluster.settings
    members = cluster.list_names("etcd")
    other_names = [name for name in cluster.tables if name not in members]
    for attempt in range(ATTEMPT_COUNT):
        cluster.stop_processes(*other_names)
        cluster.stop_processes(*members)
        port = 7400 if is_control else 7500 + attempt
        cluster.settings = f"{settings}[defaults.etcd]\nport = {port}\n"
        check_result(cluster.write_cluster_file())
        # The manual permits any start order.
        cluster.deploy_processes(*other_names)
        time.sleep(1)
        cluster.deploy_processes(*members)
        result = cluster.run_command("status", "--wait", "30")
        if result.returncode != 0:
            print(result.stdout, result.stderr)
            for name in other_names:
                lines = [line for line in cluster.read_log_lines(name) if "members at" in line]
                print(name, "running" if cluster.is_running(name) else "exited", lines[-1:])
            return f"attempt {attempt}: every process.toml has port={port}, and the cluster is not healthy after 30 s"
    return None


if __name__ == "__main__":
    run_case(find_fault)
