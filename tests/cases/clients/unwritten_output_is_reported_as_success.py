#!/usr/bin/python3
"""A command exits with 0 although its output, such as a generated password, was not written.

The control writes to /dev/null instead of /dev/full.
"""
import subprocess

import harness

COMMANDS = [["user", "create", "analyst"], ["user", "password", "analyst"], ["dsn"], ["status", "--json"],
            ["status", "--help"], ["--version"]]


def find_fault(binary: str, is_control: bool) -> str | None:
    with harness.start_cluster(binary) as cluster, open("/dev/null" if is_control else "/dev/full", "w") as output:
        for command in COMMANDS:
            result = subprocess.run([binary, *command, "--dir", cluster.directory], stdout=output,
                                    stderr=subprocess.PIPE, text=True, timeout=60)
            has_reported_error = result.returncode == 1 and ("output" in result.stderr or "write" in result.stderr)
            if result.returncode != 0 if is_control else not has_reported_error:
                return f"{command} exited with {result.returncode}: {result.stderr!r}"
    return None


harness.run_case(find_fault)
