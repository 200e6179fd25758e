#!/usr/bin/python3
"""The host names of a server and a node change to upper case and back, with `hexad init`, a copy and a restart each.

Expected: both run afterwards. The control uses aliases, for which `init` issues new certificates. Needs root.
"""
import os
import re
import subprocess
import sys
import time

from harness import check_result, run_case

NAMES = ["server-c1", "storage-c1"]
SUBNET = "10.9.9"
HOST_PATTERN = re.compile(r'\nhost = "(.*)"')


def find_fault(cluster, is_control):
    cluster.subnet = SUBNET
    cluster.create_cluster()
    hosts_file = cluster.get_directory("hosts")
    with open(hosts_file, "w") as file:
        file.write("127.0.0.1 localhost\n")
        for name in NAMES:
            file.write(f"{HOST_PATTERN.search(cluster.tables[name])[1]} {name}.ledger.test {name}.alias.test\n")
    subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
    for domain in ("ledger.test", "alias.test" if is_control else "LEDGER.test", "ledger.test"):
        for name in NAMES:
            cluster.tables[name] = HOST_PATTERN.sub(f'\nhost = "{name}.{domain}"', cluster.tables[name])
        check_result(cluster.write_cluster_file())
        cluster.stop_processes(*NAMES)
        cluster.deploy_processes(*NAMES)
        time.sleep(4)
        logs = {name: cluster.read_log_lines(name)[-3:] for name in NAMES if not cluster.is_running(name)}
        if any("has moved" in line for lines in logs.values() for line in lines):
            return f"expected running processes in the domain {domain}, got {logs}"
        cluster.check_command("status", "--wait", "60")
    return None


if __name__ == "__main__":
    if "HEXAD_CASE_NAMESPACE" not in os.environ:
        if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
            sys.exit(2)
        os.environ["HEXAD_CASE_NAMESPACE"] = "1"
        setup = f"mount -t tmpfs tmpfs /dev/shm && ip link set lo up && ip address add {SUBNET}.254/24 dev lo"
        os.execvp("unshare", ["unshare", "--net", "--mount", "sh", "-c", f'{setup} || exit 2; exec "$@"', "sh",
                              sys.executable, *sys.argv])
    run_case(find_fault)
