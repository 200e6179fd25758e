"""scripts/bench at a tiny scale: its output, its failure reports and its clean-up. No test asserts a speed."""

import json
import os
import socket
import subprocess
import tempfile
from pathlib import Path

import psutil
import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("HEXAD_BINARY", str(REPOSITORY / "build/release/hexad"))
# Below 10000, where the ports that `hexad local up` chooses for other tests begin. These tests share the ports, so they
# run on one worker.
BASE_PORT = int(os.environ.get("HEXAD_BENCH_BASE_PORT", 9000))
pytestmark = pytest.mark.xdist_group("benchmark_suite")


def run_suite(directory, *arguments):
    data_directory = Path(tempfile.mkdtemp(dir=os.environ.get("DATA_DIRECTORY", directory)))
    command = [REPOSITORY / "scripts/bench", "--scale=0.01", "--rate=6000", "--duration=2", f"--base-port={BASE_PORT}"]
    command += [f"--data={data_directory}", f"--output={directory}", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"HEXAD_BINARY": BINARY})
    assert not list(data_directory.iterdir())
    for process in psutil.process_iter(["cmdline"]):
        assert str(data_directory) not in " ".join(process.info["cmdline"] or [])
    return result


def test_scenario_reports_verified_figures(tmp_path):
    result = run_suite(tmp_path, "sustained")
    assert result.returncode == 0, result.stderr
    assert "same writer" in result.stdout
    figures = json.loads((tmp_path / "results.json").read_text())["scenarios"]["sustained"][0]["figures"]
    assert figures["verified"] and figures["reads"]["acknowledged"] > 0
    assert figures["redo_bytes_per_row_per_copy"] > 0
    assert all(figures["cpu_us_per_row"][kind] > 0 for kind in ("writer", "replica", "storage", "generator"))
    assert (tmp_path / "latency.png").read_bytes().startswith(b"\x89PNG")


def test_tpcc_runs_and_is_consistent(tmp_path):
    result = run_suite(tmp_path, "tpcc", "--no-peer", "--duration=1", "--clients=4")
    assert result.returncode == 0, result.stderr
    figures = json.loads((tmp_path / "results.json").read_text())["scenarios"]["tpcc"][0]["figures"]
    assert list(figures["transactions_per_s"]) == ["4"]


def test_failed_scenario_is_reported_and_the_next_one_runs(tmp_path):
    with socket.create_server(("127.0.0.1", BASE_PORT)):
        result = run_suite(tmp_path, "hot", "settlement")
    assert result.returncode == 1
    assert "hot FAILED" in result.stdout and "settlement FAILED" in result.stdout


@pytest.mark.parametrize("argument, expected", [("tpch", "unknown scenario 'tpch'"), ("--set=x", "TABLE.KEY=VALUE")])
def test_invalid_argument_is_named(tmp_path, argument, expected):
    result = run_suite(tmp_path, argument)
    assert result.returncode == 2
    assert expected in result.stderr
