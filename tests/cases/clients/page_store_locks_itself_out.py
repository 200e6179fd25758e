#!/usr/bin/python3
"""Each successful run of examples/page_store counts as a crash, so from the 257th on each waits one second longer.

The example is $PAGE_STORE, or `page_store` in the directory of BINARY. This takes about eight minutes.
The control stops after 20 runs.
"""
import os
import pathlib
import shutil
import subprocess
import tempfile
import time
import tomllib

import harness

RUN_COUNT = 264
CONTROL_RUN_COUNT = 20
MAX_ADDED_DURATION_S = 3


def find_fault(binary, is_control):
    example = os.environ.get("PAGE_STORE", str(pathlib.Path(binary).with_name("page_store")))
    cluster = harness.Cluster(binary, tempfile.mkdtemp(prefix="hexad-case-", dir="/var/tmp"))
    durations = []
    try:
        cluster.run_command("local", "up", "--no-servers", "--nodes-per-site", "2",
                            "--set", "storage.redo_memory=64MiB")
        config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
        addresses = [f"127.0.0.1:{config[kind][0]['port']}" for kind in ("server", "etcd")]
        for index in range(CONTROL_RUN_COUNT if is_control else RUN_COUNT):
            start_time = time.monotonic()
            subprocess.run([example, cluster.directory / "server-a1", *addresses, str(index)], check=True,
                           capture_output=True, timeout=90)
            durations.append(time.monotonic() - start_time)
    finally:
        cluster.run_command("local", "kill", "all", check=False)
        cluster.run_command("local", "down", check=False)
        shutil.rmtree(cluster.directory, ignore_errors=True)
    median_s = sorted(durations)[len(durations) // 2]
    if min(durations[-3:]) > median_s + MAX_ADDED_DURATION_S:
        return f"the median run took {median_s:.1f} s, and the last three {[round(s, 1) for s in durations[-3:]]} s"
    return None


harness.run_case(find_fault)
