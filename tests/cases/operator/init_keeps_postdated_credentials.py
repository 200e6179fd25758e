#!/usr/bin/python3
"""`init` with a clock past the expiry replaces all valid credentials. With the correct clock, it keeps the new ones.

Expected: `init` repairs them, or fails and names a command that does.
Usage: NAME.py BINARY [control]. The control's clock is correct. Needs libfaketime.
"""
import glob
import os
import subprocess

from harness import Cluster, check_result, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    cluster.check_command("certificates", "renew", "--days", "30")
    environment = os.environ | {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": "+0d" if is_control else "+31d",
        "DONT_FAKE_MONOTONIC": "1",
    }
    subprocess.run([cluster.binary, "init", cluster.admin_directory], env=environment, capture_output=True, timeout=30)
    result = cluster.run_command("init")
    if result.returncode == 1 and "clock" in result.stderr and "`hexad certificates renew`" in result.stderr:
        cluster.check_command("certificates", "renew")
    else:
        check_result(result)
    cluster.check_command("init")
    result = cluster.run_command("status")
    if result.returncode == 0:
        return None
    cluster.check_command("certificates", "renew")
    print(f"healthy after `certificates renew`: {cluster.is_healthy(10)}")
    return f"after `init` with the correct clock, `status` fails: {result.stderr}"


if __name__ == "__main__":
    run_case(find_fault)
