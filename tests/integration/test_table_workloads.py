"""bench/workloads on a real cluster: its checks pass on right data, and fail on wrong data."""

import json
import subprocess

import pytest
from harness import BINARY

PROGRAM = BINARY.with_name("table_workloads")


def run_program(cluster, *arguments):
    return subprocess.run([PROGRAM, *arguments, f"--dsn={cluster.dsn}"], capture_output=True, text=True)


def run_workload(cluster, name, *arguments):
    return run_program(cluster, "run", name, "--duration=1", "--warmup=0", "--connections=4", "--threads=2", *arguments)


@pytest.mark.parametrize("name, damage", [
    ("payments", "UPDATE bench_wallets SET holder = 'wrong'"),
    ("orders", "UPDATE bench_order_lines SET product = order_id"),
    ("cards", "DELETE FROM bench_holds"),
    ("readings", "UPDATE bench_readings SET payload = 'wrong'"),
])
def test_runs_continue_each_other_and_detect_wrong_rows(cluster, name, damage):
    assert (result := run_program(cluster, "load", name, "--groups=256")).returncode == 0, result.stderr
    for arguments in (["--pipeline-depth=4"], ["--interactive"]):
        assert (result := run_workload(cluster, name, *arguments)).returncode == 0, result.stderr
        figures = json.loads(result.stdout)
        assert figures["verified"] and figures["acknowledged"] > 0
    subprocess.run(["psql", "-Xq", cluster.dsn, "-c", damage], check=True)
    result = run_workload(cluster, name)
    assert result.returncode == 1 and "wrong answers" in result.stderr
