#!/usr/bin/python3
"""SIGINT during `certificates revoke admin` leaves a revoked certificate, with which the command cannot be repeated.

Usage: NAME.py BINARY [control]. The control does not interrupt the command.
"""
import signal
import subprocess
import time

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    # The command issues the new certificate in the second after the revocation.
    time.sleep(2 - time.time() % 1)
    process = subprocess.Popen(
        [cluster.binary, "certificates", "revoke", "admin", "--dir", cluster.admin_directory],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    time.sleep(0.7)
    if not is_control:
        process.send_signal(signal.SIGINT)
    print(f"the first command's exit status is {process.wait()}")
    time.sleep(5)
    result = cluster.run_command("certificates", "revoke", "admin")
    if result.returncode == 0:
        return None
    cluster.check_command("init")
    print(f"after init, `member list` has exit status {cluster.run_command('member', 'list').returncode}")
    cluster.check_command("certificates", "renew")
    print(f"after a renewal, `member list` has exit status {cluster.run_command('member', 'list').returncode}")
    return f"the repeated command fails: {result.stderr.splitlines()[-1]}"


if __name__ == "__main__":
    run_case(find_fault)
