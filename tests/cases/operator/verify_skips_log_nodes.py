"""`hexad verify` reports OK although a file of a log node is damaged."""
# xfail: known issue
import os

from cases.operator.harness import SITES, run_case
from cases.support.script import print_log


def define_log_nodes(cluster):
    for site in SITES:
        for index in (7, 8, 9):
            name = f"storage-{site}{index}"
            cluster.define_process(name)
            cluster.tables[name] += 'role = "log"\n'


def find_fault(cluster, is_control):
    define_log_nodes(cluster)
    cluster.create_cluster()
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
    cluster.check_command("verify")
    # The control damages the same file of a data node.
    node_name = "storage-a1" if is_control else "storage-a7"
    with open(os.path.join(cluster.get_directory(node_name), "data/manifest"), "r+b") as file:
        file.write(b"\xff" * 32)
        file.flush()
        os.fsync(file.fileno())
    result = cluster.run_command("verify")
    print_log(result.returncode, result.stdout.strip(), result.stderr.strip())
    if result.returncode == 0 or node_name not in result.stderr:
        return f"expected `hexad verify` to fail and name {node_name}, got exit status {result.returncode}"


run_case(find_fault)
