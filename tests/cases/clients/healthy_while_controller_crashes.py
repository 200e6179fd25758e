#!/usr/bin/python3
"""`hexad status --wait` passes right after a controller's fifth crash in ten seconds."""
import time

import harness

CRASH_COUNT = 5


def find_fault(binary: str, is_control: bool) -> str | None:
    with harness.start_cluster(binary) as cluster:
        for _ in range(0 if is_control else CRASH_COUNT):
            time.sleep(2)
            cluster.run_command("local", "kill", "controller-c")
            cluster.run_command("local", "start", "controller-c")
        result = cluster.run_command("status", "--wait", "30", check=False)
        if result.returncode != 0:
            if is_control or "controller" not in result.stderr:
                raise harness.SetupError(f"status --wait failed for another reason: {result.stderr}")
            return None
        return None if is_control else f"the cluster is healthy within 30 s of {CRASH_COUNT} crashes of controller-c"


harness.run_case(find_fault)
