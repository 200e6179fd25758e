#!/usr/bin/python3
"""If another member reboots between `member replace` and the start on the new host, etcd keeps a tenth, dead voter.

Expected: nine voters, and a failover after the loss of a site and one more member. The control reboots the other member
after the moved one has started.
"""
import os
import shutil
import time

from harness import run_case, wait_until

MOVED_MEMBER = "etcd-b1"
REBOOTED_MEMBER = "etcd-b2"


def reboot_member(cluster):
    cluster.kill_processes(REBOOTED_MEMBER)
    cluster.remove_marker(REBOOTED_MEMBER)
    time.sleep(1)
    cluster.start_process(REBOOTED_MEMBER)
    if not wait_until(lambda: REBOOTED_MEMBER not in cluster.get_status()["unhealthy_etcd_members"], 60):
        raise RuntimeError(f"{REBOOTED_MEMBER} has not rejoined")


def find_fault(cluster, is_control):
    cluster.create_cluster(members_per_site=3)
    cluster.kill_processes(MOVED_MEMBER)
    cluster.define_process(MOVED_MEMBER)
    cluster.write_cluster_file()
    cluster.check_command("member", "replace", MOVED_MEMBER)
    if not is_control:
        reboot_member(cluster)
    shutil.rmtree(cluster.get_directory(MOVED_MEMBER))
    cluster.deploy_processes(MOVED_MEMBER)
    cluster.check_command("status", "--wait", "60")
    for name in cluster.tables:
        shutil.copy(os.path.join(cluster.admin_directory, name, "process.toml"), cluster.get_directory(name))
    if is_control:
        reboot_member(cluster)
    cluster.check_command("status", "--wait", "60")
    voters = cluster.list_voters()
    print(voters)

    cluster.kill_processes("etcd-c1", *[name for name in cluster.tables if name.split("-")[1][0] == "a"])
    time.sleep(3)
    has_writer = wait_until(lambda: cluster.get_status()["is_writable"], 30)
    if len(voters) == 9 and has_writer:
        return None
    return f"etcd has {len(voters)} voters; a writer exists 30 s after the loss of site a and etcd-c1: {has_writer}"


if __name__ == "__main__":
    run_case(find_fault)
