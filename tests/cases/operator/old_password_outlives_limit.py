#!/usr/bin/python3
"""With the etcd members of a server's site paused, that server accepts an old password for more than 2 s (M1).

Expected: a login with the old password fails 2.3 s after `user password` has returned. The control pauses nothing.
"""
import os
import signal
import time

import psycopg

from harness import run_case

TRIAL_COUNT = 5
LOGIN_DELAY = 2.3


def signal_members(cluster, site, signal_number):
    for name in cluster.list_names(f"etcd-{site}"):
        process_id = cluster.processes[name].pid
        with open(f"/proc/{process_id}/task/{process_id}/children") as file:
            child_ids = file.read().split()
        for target_id in [process_id, *map(int, child_ids)]:
            os.kill(target_id, signal_number)


def can_log_in(dsn):
    try:
        psycopg.connect(dsn).close()
    except psycopg.OperationalError as error:
        if "password authentication failed" not in str(error):
            raise
        return False
    return True


def find_fault(cluster, is_control):
    cluster.create_cluster(members_per_site=3)
    # A trial has an effect only if the server currently prefers a member in its own site.
    for _ in range(TRIAL_COUNT):
        time.sleep(6)
        dsn = cluster.check_command("dsn", "--server", "server-c1").strip()
        psycopg.connect(dsn).close()
        if not is_control:
            signal_members(cluster, "c", signal.SIGSTOP)
        try:
            cluster.check_command("user", "password", "hexad")
            time.sleep(LOGIN_DELAY)
            if can_log_in(dsn):
                return f"expected the old password to fail within 2 s, but it worked after {LOGIN_DELAY} s"
        finally:
            signal_members(cluster, "c", signal.SIGCONT)
        cluster.check_command("status", "--wait", "30")
    return None


if __name__ == "__main__":
    run_case(find_fault)
