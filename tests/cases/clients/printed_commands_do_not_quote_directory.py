#!/usr/bin/python3
"""A shell splits and expands the cluster directory in the commands that `hexad local up` prints.

The control uses a directory name without special characters.
"""
import os
import re
import subprocess
import tempfile

import harness
from integration.harness.cluster_directory import ClusterDirectory


def find_fault(binary: str, is_control: bool) -> str | None:
    with tempfile.TemporaryDirectory(prefix="hexad-case-", dir="/var/tmp") as parent_directory:
        cluster = ClusterDirectory(os.path.join(parent_directory, "plain" if is_control else "it's $(id) \"x"), binary)
        try:
            output = cluster.run_command("local", "up", "--nodes-per-site", "2", "--replicas", "0",
                                         "--cache-size", "64MiB").stdout
            printed_arguments = re.findall(r'psql "\$\(hexad (.*)\)"$', output, re.MULTILINE)
            if len(printed_arguments) != 2:
                raise harness.SetupError(f"expected two psql commands in {output!r}")
            expected_dsns = [cluster.format_dsn(), cluster.format_dsn("--proxy")]
            for arguments, expected_dsn in zip(printed_arguments, expected_dsns):
                result = subprocess.run(["sh", "-c", f'printf %s "$("$0" {arguments})"', binary], capture_output=True,
                                        text=True, timeout=60)
                if result.stdout != expected_dsn:
                    return f"`hexad {arguments}` does not print the connection string: {result.stderr!r}"
        finally:
            cluster.run_command("local", "down", check=False)
    return None


harness.run_case(find_fault)
