#!/usr/bin/python3
"""`init` with a clock over 24 h behind the last renewal replaces valid credentials with backdated ones.

Usage: NAME.py BINARY [control]. The control's clock is correct. Needs libfaketime, and starts no process.
"""
import glob
import os
import subprocess
from pathlib import Path

from harness import SITES, Cluster, check_result, run_case


def run_with_clock(cluster: Cluster, offset: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": offset,
        "DONT_FAKE_MONOTONIC": "1",
    }
    command = [cluster.binary, *arguments, "--dir", cluster.admin_directory]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


def read_credentials(cluster: Cluster) -> dict[str, str]:
    return {file.parent.name: file.read_text() for file in Path(cluster.admin_directory).glob("*/credentials.pem")}


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    for site in SITES:
        for name in (f"server-{site}1", f"controller-{site}1", f"etcd-{site}1", f"storage-{site}1", f"storage-{site}2"):
            cluster.define_process(name)
    Path(cluster.admin_directory, "cluster.toml").write_text("".join(cluster.tables.values()))
    check_result(run_with_clock(cluster, "-30d", "init"))
    cluster.check_command("certificates", "renew")
    credentials = read_credentials(cluster)
    result = run_with_clock(cluster, "+0d" if is_control else "-2d", "init")
    if read_credentials(cluster) != credentials:
        return "`init` replaced valid credentials"
    if is_control:
        check_result(result)
    elif result.returncode != 1 or "this host's clock" not in result.stderr:
        return f"expected an error that names the clock, got status {result.returncode}: {result.stderr}"
    # No renewal helps if the authority is postdated too.
    if "ca.crt are not yet valid" not in (errors := run_with_clock(cluster, "-40d", "init").stderr):
        return f"expected an error that names ca.crt, got: {errors}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
