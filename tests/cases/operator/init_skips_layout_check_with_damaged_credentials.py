#!/usr/bin/python3
"""With an empty admin/credentials.pem and no controller directories, `init` accepts deleted [[etcd]] tables.

Usage: NAME.py BINARY [control]. The control keeps the credentials.
"""
import os
import shutil

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(members_per_site=3)
    for name in cluster.list_names("controller"):
        shutil.rmtree(os.path.join(cluster.admin_directory, name))
    if not is_control:
        os.truncate(os.path.join(cluster.admin_directory, "admin", "credentials.pem"), 0)
    for name in cluster.list_names("etcd"):
        if not name.endswith("1"):
            del cluster.tables[name]
    results = [cluster.write_cluster_file() for _ in range(2)]
    print(*results, sep="\n")
    if results[0].returncode == 0:
        return f"init accepted 3 tables for {len(cluster.list_voters())} voters, stderr={results[0].stderr!r}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
