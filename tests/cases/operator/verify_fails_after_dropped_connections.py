#!/usr/bin/python3
"""A firewall loses its state: established connections from the writer to the storage nodes drop every packet, and new
connections work. `hexad verify` runs right afterwards.

Expected: the verification passes, as every copy is reachable. The control drops no connection.
Needs root, as it runs in a network namespace of its own.
"""
import os
import re
import subprocess
import sys
import time

from harness import Cluster, insert_rows, run_case


def drop_storage_connections(process_id: int) -> None:
    """Drops the packets of each established connection from process `process_id` to a storage node's port."""
    output = subprocess.check_output(["ss", "-Htnp", "state", "established", "dport", "=", ":7410"], text=True)
    rules = []
    for line in output.splitlines():
        if f"pid={process_id}," in line:
            local_port = re.search(r":(\d+) ", line)[1]
            rules += [f"tcp sport {local_port} tcp dport 7410 drop;", f"tcp sport 7410 tcp dport {local_port} drop;"]
    if not rules:
        raise RuntimeError("expected connections from the writer to the storage nodes")
    ruleset = f"table ip fault {{ chain input {{ type filter hook input priority 0; {' '.join(rules)} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster.create_cluster()
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, 1000)
    cluster.check_command("verify")
    if not is_control:
        drop_storage_connections(cluster.processes[cluster.get_status()["writer"]].pid)
    start_time = time.monotonic()
    result = cluster.run_command("verify")
    print(f"verify took {time.monotonic() - start_time:.1f} s")
    if result.returncode == 0:
        return None
    return f"verify failed although every node accepts connections: {result.stderr.splitlines()[-1]}"


if __name__ == "__main__":
    if "HEXAD_CASE_NAMESPACE" not in os.environ:
        if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
            sys.exit(2)
        os.environ["HEXAD_CASE_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    run_case(find_fault)
