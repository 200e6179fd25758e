"""While etcd awaits its rebuild, `hexad node remove` succeeds for a node that holds copies."""
from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import check_setup, print_log, require_condition, run_case

SETTINGS = ["storage.redo_memory=32MiB", "storage.page_cache_size=8MiB"]
FLAGS = {"nodes_per_site": 3, "segments": 3, "replicas": 0, "proxies": 0, "etcd_members": 3, "cache_size": "64MiB"}


def find_fault(is_control):
    with LocalCluster(format_up_arguments(SETTINGS, **FLAGS)) as cluster:
        cluster.open_connection().execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
        require_condition("a listed copy", cluster.list_copies)
        node = cluster.list_copies()[0]["node"]
        cluster.run_local("kill", node)
        if not is_control:
            cluster.run_local("wipe", "etcd")
            refusal = cluster.run_command("metadata", "rebuild", "--timeout", 8, check=False)
            check_setup("do not answer" in refusal.stderr, f"expected a refusal because of {node}, got {refusal}")
        removal = cluster.run_command("node", "remove", node, check=False)
        print_log((removal.stdout + removal.stderr).strip())
        if removal.returncode != 0:
            return None
        rebuild = cluster.run_command("metadata", "rebuild", "--timeout", 8, check=False)
    return f"expected a refusal, got {removal.stdout.strip()!r}. The rebuild then printed {rebuild.stderr.strip()!r}"


run_case(find_fault)
