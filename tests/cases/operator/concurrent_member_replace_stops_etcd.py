#!/usr/bin/python3
"""`hexad member replace` commands for two of three running members start together.

Expected: one command fails, and etcd has a majority once the replaced member has started empty.
The control runs the commands one after the other.
"""
import concurrent.futures
import shutil

from harness import run_case

ATTEMPT_COUNT = 5
MEMBER_NAMES = ["etcd-a1", "etcd-b1"]


def find_fault(cluster, is_control):
    cluster.create_cluster()
    for _ in range(ATTEMPT_COUNT):
        with concurrent.futures.ThreadPoolExecutor(1 if is_control else len(MEMBER_NAMES)) as pool:
            results = list(pool.map(lambda name: cluster.run_command("member", "replace", name), MEMBER_NAMES))
        replaced_names = [name for name, result in zip(MEMBER_NAMES, results) if result.returncode == 0]
        cluster.kill_processes(*replaced_names)
        for name in replaced_names:
            shutil.rmtree(cluster.get_directory(name))
        cluster.deploy_processes(*replaced_names)
        if not cluster.is_healthy(90):
            return f"not healthy 90 s after replacing {replaced_names}:\n{cluster.check_command('status')}"
        if len(replaced_names) != 1:
            return f"expected one successful command, got {results}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
