#!/usr/bin/python3
"""An etcd member that starts with a revoked certificate is accepted on the other members' peer port (M1).

Of three members, etcd-b1 is stopped, so etcd has a majority only if etcd-a1 accepts the revoked etcd-c1.
Expected: `user list` fails. The control leaves etcd-c1 stopped.
"""
import time

from harness import run_case


def find_fault(cluster, is_control):
    cluster.create_cluster()
    cluster.stop_processes("etcd-c1")
    cluster.check_command("certificates", "revoke", "etcd-c1")
    time.sleep(6)
    if not is_control:
        cluster.start_process("etcd-c1")
    time.sleep(3)
    cluster.stop_processes("etcd-b1")
    time.sleep(2)
    if cluster.run_command("user", "list").returncode == 0:
        return "etcd-a1 forms a majority with etcd-c1, which started 6 s after the revocation of its certificate"
    return None


if __name__ == "__main__":
    run_case(find_fault)
