#!/usr/bin/python3
"""`hexad node declare-lost` reports a dead node as running while another node answers at its address.

The new node's host is a DNS name that resolves to the dead node's address. The control gives it another port.
"""
import re

from harness import Cluster, print_log, require_condition, run_case

DEAD_NODE = "storage-a1"
NEW_NODE = "storage-a9"


def add_node_entry(cluster, keeps_port):
    path = f"{cluster.directory}/cluster.toml"
    with open(path) as file:
        contents = file.read()
    entry = next(entry for entry in contents.split("\n\n") if f'"{DEAD_NODE}"' in entry)
    new_entry = re.sub(r"(?m)^host = .*\n", "", entry.replace(DEAD_NODE, NEW_NODE)) + '\nhost = "localhost"'
    for key in ("metrics_port",) if keeps_port else ("metrics_port", "port"):
        new_entry = re.sub(rf"(?m)^{key} = \d+", f"{key} = {cluster.allocate_port()}", new_entry)
    with open(path, "w") as file:
        file.write(contents.replace(entry, f"{entry}\n\n{new_entry}"))
    cluster.run_command("init")


def find_fault(is_control):
    with Cluster(nodes_per_site=2) as cluster:
        cluster.run_local("wipe", DEAD_NODE)
        add_node_entry(cluster, keeps_port=not is_control)
        cluster.run_local("start", NEW_NODE)
        require_condition(f"{NEW_NODE} to be up", lambda: cluster.get_node(NEW_NODE)["state"] == "up", 20)
        require_condition(f"{DEAD_NODE} to be down", lambda: cluster.get_node(DEAD_NODE)["state"] != "up", 10)
        result = cluster.run_command("node", "declare-lost", DEAD_NODE, check=False)
        output = (result.stdout + result.stderr).strip()
        print_log(output)
        return f"expected {DEAD_NODE} to be declared lost, got: {output}" if "is running" in output else None


run_case(find_fault)
