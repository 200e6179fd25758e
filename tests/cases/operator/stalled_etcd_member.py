#!/usr/bin/python3
"""An etcd member with a stalled disk must do no more harm than a stopped one.

It is reported as unhealthy. A rebooted member rejoins, although the stalled one has the lowest peer URL and an outdated
member list. After four reboots, the other eight regain a majority. The control stops the member instead.
"""
import contextlib
import os
import subprocess

from harness import run_case, wait_until

STALLED_MEMBER = "etcd-a1"


@contextlib.contextmanager
def stall_disk(cluster, name):
    """Blocks each fsync and fdatasync of the member's etcd."""
    etcd_pid = subprocess.check_output(["pgrep", "-P", str(cluster.processes[name].pid)], text=True).strip()
    with subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", etcd_pid, "-e", "trace=fsync,fdatasync",
                           "-e", "inject=fsync,fdatasync:delay_enter=900s"]) as tracer:
        try:
            yield
            if tracer.poll() is not None:
                raise RuntimeError(f"strace exited with status {tracer.returncode}")
        finally:
            tracer.terminate()


def reboot_members(cluster, *names):
    cluster.kill_processes(*names)
    for name in names:
        cluster.remove_marker(name)
        cluster.start_process(name)


def find_fault(cluster, is_control):
    def wait_for_other_members():
        return wait_until(lambda: cluster.get_status()["unhealthy_etcd_members"] == [STALLED_MEMBER], 60)

    # etcd sorts the URLs as text, so the hosts get equally many digits.
    cluster.address_count = 100
    cluster.create_cluster(members_per_site=3)
    stalled_url = min(url for _, url in cluster.list_voters())
    if dict(cluster.list_voters())[STALLED_MEMBER] != stalled_url:
        raise RuntimeError(f"expected {STALLED_MEMBER} to have the lowest peer URL, {stalled_url}")
    if is_control:
        cluster.kill_processes(STALLED_MEMBER)
    with contextlib.nullcontext() if is_control else stall_disk(cluster, STALLED_MEMBER):
        for names in ([], ["etcd-c2"], [*cluster.list_names("etcd-b"), "etcd-c1"]):
            reboot_members(cluster, *names)
            if not wait_for_other_members():
                return f"after reboots of {names}, unhealthy: {cluster.get_status()['unhealthy_etcd_members']}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
