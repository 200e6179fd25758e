#!/usr/bin/python3
"""`hexad init` warns of too few etcd members, the operator adds six and repeats it, and etcd is never founded.

Usage: NAME.py BINARY [control]. The control lists all nine members before the first `hexad init`.
"""
from harness import SITES, Cluster, check_result, run_case

TIMEOUT_SECONDS = 40


def define_processes(cluster: Cluster, kind: str, *indexes: int) -> None:
    for index in indexes:
        for site in SITES:
            cluster.define_process(f"{kind}-{site}{index}")


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.settings = '[defaults.storage]\nredo_memory = "32MiB"\n[defaults.server]\ncache_size = "128MiB"\n'
    for kind in ("server", "controller", "etcd"):
        define_processes(cluster, kind, 1)
    define_processes(cluster, "storage", 1, 2)
    if not is_control:
        result = cluster.write_cluster_file()
        check_result(result)
        assert "too few [[etcd]]" in result.stderr, result.stderr
    define_processes(cluster, "etcd", 2, 3)
    result = cluster.write_cluster_file()
    if not is_control and result.returncode != 0:
        print(f"init has refused the edit: {result.stderr}")
        return None
    check_result(result)
    cluster.deploy_processes(*cluster.tables)
    if cluster.is_healthy(TIMEOUT_SECONDS):
        return None
    print(cluster.check_command("status"), *cluster.read_log_lines("etcd-a2")[-2:], sep="\n")
    return f"init succeeded and every process was started, but the cluster is unhealthy after {TIMEOUT_SECONDS} s"


if __name__ == "__main__":
    run_case(find_fault)
