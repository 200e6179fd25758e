#!/usr/bin/python3
"""Two `hexad switchover` commands with different successors run at once.

Expected: one that fails names the server that has become the writer, instead of timing out. The control runs them one
after the other.
"""
import concurrent.futures

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    with concurrent.futures.ThreadPoolExecutor(1 if is_control else 2) as executor:
        results = list(executor.map(lambda name: cluster.run_command("switchover", "--to", name),
                                    ["server-b1", "server-c1"]))
    writer = cluster.get_status()["writer"]
    errors = [result.stderr.splitlines()[-1] for result in results if result.returncode != 0]
    if all(writer in error and "timed out" not in error for error in errors):
        return None
    return f"the writer moved from server-a1 to {writer}, and a command ended with {errors}"


if __name__ == "__main__":
    run_case(find_fault)
