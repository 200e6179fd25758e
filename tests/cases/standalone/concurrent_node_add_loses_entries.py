#!/usr/bin/python3
"""Concurrent `hexad node add` commands all exit with status 0, and overwrite each other's edits of the cluster file.

Expected: the cluster file names every node whose command succeeded.
"""
import os
import subprocess
import sys

from harness import SITES, DeployedCluster


def main():
    with DeployedCluster() as cluster:
        for site in SITES:
            for name in (
                f"server-{site}1",
                f"controller-{site}1",
                f"etcd-{site}1",
                f"storage-{site}1",
                f"storage-{site}2",
            ):
                cluster.define_process(name)
        cluster.write_cluster_file().check_returncode()
        commands = {}
        for index in range(12):
            site = SITES[index % 3]
            name = f"storage-{site}{3 + index // 3}"
            arguments = ["node", "add", name, "--site", site, "--host", cluster.allocate_host()]
            arguments += ["--metrics-port", str(7500 + index), "--dir", cluster.admin_directory]
            commands[name] = subprocess.Popen([cluster.binary, *arguments], stdout=subprocess.DEVNULL)
        added_names = [name for name, command in commands.items() if command.wait() == 0]
        with open(os.path.join(cluster.admin_directory, "cluster.toml")) as file:
            text = file.read()
        missing_names = [name for name in added_names if name not in text]
        print(f"{len(added_names)} commands succeeded; missing from the cluster file: {missing_names}")
        return 1 if missing_names else 0


if __name__ == "__main__":
    sys.exit(main())
