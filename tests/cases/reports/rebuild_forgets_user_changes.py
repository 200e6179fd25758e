#!/usr/bin/python3
"""`hexad metadata rebuild` reverts a user's removal and a password change that were made while no server ran.

Usage: rebuild_forgets_user_changes.py BINARY [control]. The control keeps the servers running during the changes.
"""
# xfail: known issue
import time

from cases.support.script import check_setup, print_log, run_case
from small_cluster import create_cluster

OLD_PASSWORD, NEW_PASSWORD = "old-password-1234", "new-password-5678"
MIRROR_DELAY_SECONDS = 6


def find_fault(is_control):
    with create_cluster() as cluster:
        def can_log_in(user, password):
            return cluster.try_statement("SELECT 1", user=user, password=password) == 1

        for user in ("contractor", "payments"):
            cluster.run_command("user", "create", user, "--password-stdin", input_text=OLD_PASSWORD + "\n")
        time.sleep(MIRROR_DELAY_SECONDS)
        check_setup(can_log_in("contractor", OLD_PASSWORD), "expected user contractor to log in")
        if not is_control:
            cluster.run_local("stop", "server")
        for arguments in (("remove", "contractor"), ("password", "payments", "--password-stdin")):
            result = cluster.run_command("user", *arguments, input_text=NEW_PASSWORD + "\n")
            print_log(result.stdout, result.stderr)
        time.sleep(MIRROR_DELAY_SECONDS)

        cluster.run_local("wipe", "etcd")
        print_log(cluster.run_command("metadata", "rebuild").stdout)
        cluster.run_local("start", "all")
        check_setup(cluster.is_healthy(90), "expected a healthy cluster after the rebuild")
        faults = []
        if can_log_in("contractor", OLD_PASSWORD):
            faults.append("the removed user contractor logs in")
        if can_log_in("payments", OLD_PASSWORD):
            faults.append("the former password of user payments logs in")
        if not can_log_in("payments", NEW_PASSWORD):
            faults.append("the new password of user payments is refused")
        return "; ".join(faults)


run_case(find_fault)
