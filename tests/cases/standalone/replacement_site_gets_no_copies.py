#!/usr/bin/python3
"""Site c is lost permanently, and the cluster file replaces it with a site d. Its nodes never receive a copy.

Expected: the segments return to six live copies, or `hexad init` refuses the new site name.
"""
import shutil
import signal
import subprocess
import sys

from harness import DeployedCluster, wait_until


def main():
    with DeployedCluster() as cluster:
        cluster.create_cluster(nodes_per_site=3)
        lost_names = [name for name in cluster.tables if "-c" in name]
        cluster.kill_processes(*lost_names)
        for name in lost_names:
            del cluster.tables[name]
            cluster.define_process(name.replace("-c", "-d"))
        # The etcd member keeps its name, so that `member replace` removes its old identity.
        cluster.tables["etcd-c1"] = cluster.tables.pop("etcd-d1").replace("etcd-d1", "etcd-c1")
        shutil.rmtree(cluster.get_directory("etcd-c1"))
        try:
            cluster.write_cluster_file().check_returncode()
        except subprocess.CalledProcessError as error:
            print(f"OK: `hexad init` refuses site d: {error.stderr}")
            return 0
        cluster.run_command("member", "replace", "etcd-c1").check_returncode()
        cluster.deploy_processes("etcd-c1", *[name for name in cluster.tables if "-d" in name])
        for name in ("controller-a1", "controller-b1"):
            cluster.kill_processes(name, signal_number=signal.SIGTERM)
            cluster.deploy_processes(name)
        if wait_until(lambda: cluster.get_status()["min_live_copies"] == 6, 90):
            print("OK: every segment has 6 live copies")
            return 0
        print(cluster.run_command("status", "--nodes").stdout)
        print(f"`node drain storage-c1`: {cluster.run_command('node', 'drain', 'storage-c1').stderr.strip()}")
        print(f"FAULT: min_live_copies is {cluster.get_status()['min_live_copies']} after 90 s with site d up")
        return 1


if __name__ == "__main__":
    sys.exit(main())
