"""A member that was unreachable during a rebuild, and has not rebooted, keeps running the former etcd."""
import shutil
import time

from cases.support.deployed_cluster import DeployedCluster
from cases.support.script import check_setup, print_log, run_case

TIMEOUT_SECONDS = 60


def find_fault(is_control):
    with DeployedCluster() as cluster:
        cluster.create_cluster()
        # The nodes store the engine name within 10 s.
        time.sleep(11)
        cluster.kill_processes("etcd-a1", "etcd-b1", "etcd-c1")
        for name in ("etcd-a1", "etcd-b1"):
            shutil.rmtree(cluster.get_directory(name) + "/data")
            cluster.start_process(name)
        check_setup("open again" in cluster.check_command("metadata", "rebuild", "--timeout", 90), "expected a writer")
        if is_control:
            cluster.remove_marker("etcd-c1")
        cluster.start_process("etcd-c1")
        if cluster.is_healthy(TIMEOUT_SECONDS):
            return None
        print_log("log of etcd-c1:", cluster.read_log_lines("etcd-c1")[-2:])
        status = cluster.get_status_text()
        print_log(status)
        unhealthy_members = cluster.get_status()["unhealthy_etcd_members"]
        return f"expected etcd-c1 to rejoin within {TIMEOUT_SECONDS} s, got {unhealthy_members} unhealthy"


run_case(find_fault)
