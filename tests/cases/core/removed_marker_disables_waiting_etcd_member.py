#!/usr/bin/python3
"""An etcd member whose marker directory is removed while it waits for a majority never serves a request.

The control leaves the marker directories in place.
"""
import glob
import os
import shutil
import time

from harness import Cluster, SetupError, print_log, require_condition, run_case

EARLY_MEMBERS = ["etcd-a1", "etcd-a2", "etcd-a3", "etcd-b1"]
LATE_MEMBERS = ["etcd-b2", "etcd-b3", "etcd-c1", "etcd-c2", "etcd-c3"]
HEALTH_TIMEOUT_S = 45


def find_marker_directory(cluster, member):
    """Returns the marker directory whose `owner` link names the directory of `member`."""
    for link in glob.glob(f"/dev/shm/hexad-{os.geteuid()}/{member}-*/owner"):
        if os.path.realpath(link) == os.path.realpath(f"{cluster.directory}/{member}"):
            return os.path.dirname(link)
    raise SetupError(f"no marker directory for member={member}")


def count_etcd_starts(cluster, member):
    return cluster.read_log(member).count("now serving peer/client/metrics")


def find_fault(is_control):
    with Cluster(nodes_per_site=2) as cluster:
        cluster.create_rows(10)
        cluster.run_local("kill", *EARLY_MEMBERS, *LATE_MEMBERS)
        cluster.run_local("start", *EARLY_MEMBERS)
        for member in EARLY_MEMBERS:
            require_condition(f"a second start of {member}", lambda name=member: count_etcd_starts(cluster, name) >= 2)
        time.sleep(2)
        for member in [] if is_control else EARLY_MEMBERS:
            shutil.rmtree(find_marker_directory(cluster, member))
        time.sleep(2)
        cluster.run_local("start", *LATE_MEMBERS)
        if cluster.is_healthy(HEALTH_TIMEOUT_S):
            return None
        print_log(cluster.run_command("status").stdout)
        print_log(cluster.read_log(EARLY_MEMBERS[0]).splitlines()[-1])
        return f"the cluster is not healthy {HEALTH_TIMEOUT_S} s after all nine etcd members have started"


if __name__ == "__main__":
    run_case(find_fault)
