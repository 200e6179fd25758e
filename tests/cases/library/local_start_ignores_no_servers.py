#!/usr/bin/python3
"""On a cluster that was created with --no-servers for another engine, `local start all` starts the built-in servers.

Usage: local_start_ignores_no_servers.py BINARY
"""
import subprocess
import sys
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
    def run_command(*arguments):
        return subprocess.run([sys.argv[1], "local", *arguments, "--dir", directory], stdout=subprocess.DEVNULL)

    try:
        run_command("up", "--no-servers", "--nodes-per-site", "2", "--cache-size", "64MiB").check_returncode()
        run_command("start", "all").check_returncode()
        started_names = [path.parent.name for path in Path(directory).glob("server-*/pid")]
    finally:
        run_command("kill", "all")
        run_command("down")
print(f"started servers: {started_names}")
sys.exit(1 if started_names else 0)
