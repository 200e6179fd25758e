"""The bundle for separate machines, with loopback addresses as its hosts. No test asserts a speed."""

import json
import os
import random
import re
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
SETTINGS = ["volume.segment_size=64MiB", "server.cache_size=64MiB", "server.session_thread_count=2",
            "server.network_thread_count=1", "server.max_spin_duration=0us", "storage.max_spin_duration=0us",
            "storage.redo_memory=64MiB"]
SYSTEMS = ["--system=hexad", "--system=floor", "--system=postgres"]


def create_bundle(hosts_text, directory):
    (directory / "hosts").write_text(hosts_text)
    command = ["/usr/bin/python3", "-m", "kit", directory / "hosts", directory / "bundle"]
    return subprocess.run(command + [f"--set={setting}" for setting in SETTINGS], capture_output=True, text=True,
                          env=os.environ | {"PYTHONPATH": str(REPOSITORY / "bench")})


@pytest.fixture
def readable_directory():
    """Unlike tmp_path, the peer's user can reach it."""
    directory = Path(tempfile.mkdtemp(prefix="hexad-kit-", dir=os.environ.get("DATA_DIRECTORY")))
    directory.chmod(0o755)
    yield directory
    shutil.rmtree(directory)


def test_bundle_measures_all_systems_and_restarts_on_its_data(readable_directory):
    directory = readable_directory
    # The bug cases use the subnets from 127.100.
    subnet = f"127.{random.randrange(2, 100)}.{random.randrange(256)}"
    placements = ["a writer", "b replica", "a client", "b client", *(f"{site} Storage" for site in "abcabc")]
    hosts = {f"{subnet}.{index}": placement for index, placement in enumerate(placements, 1)}
    hosts_text = "\ufeff# Saved on Windows\r\n" + "".join(f"{address} {text}\r\n" for address, text in hosts.items())
    assert (result := create_bundle(hosts_text, directory)).returncode == 0, result.stderr

    def run_kit(*arguments):
        result = subprocess.run([directory / "bundle/run", *arguments], capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def run_on_all_hosts(command, *arguments):
        with ThreadPoolExecutor(len(hosts)) as executor:
            list(executor.map(lambda address: run_kit(command, address, directory / address, *arguments), hosts))

    def measure(*arguments, scenario="lone", address=f"{subnet}.3"):
        output_file = directory / f"{address}.json"
        run_kit("measure", scenario, "--duration=2", "--repeats=1", "--accounts=1000", "--initial-entries=3000",
                f"--output={output_file}", f"--address={address}", *arguments)
        return {label: run for label, (run,) in json.loads(output_file.read_text()).items()}

    def run_tables(*arguments):
        output_file = directory / "tables.json"
        run_kit(*arguments, "--groups=256", "--repeats=1", f"--output={output_file}", f"--address={subnet}.3")
        return json.loads(output_file.read_text())

    def measure_on_both_clients(*arguments, scenario):
        with ThreadPoolExecutor(2) as executor:
            first, second = executor.map(
                lambda index: measure("--client-hosts=2", *arguments, scenario=scenario, address=f"{subnet}.{index}"),
                (3, 4))
        assert first == second
        return first

    try:
        run_on_all_hosts("start", "--floor-file-mib=32", *SYSTEMS)
        output = run_kit("application", "withdrawals", "--duration=1", "--repeats=1", "--connections=2",
                         f"--address={subnet}.3", "--system=hexad", "--system=postgres")
        assert re.findall(r"^(.*): [1-9]\d* transactions/s", output, re.MULTILINE) == ["hexad, direct", "postgres"]
        results = measure("--replica-reads", "--route=direct", *SYSTEMS)
        assert list(results) == ["hexad, direct", "floor, direct", "postgres"]
        assert all(run["row_changes_per_s"] > 0 for run in results.values())
        direct_run = results["hexad, direct"]
        assert direct_run["verified"] and results["postgres"]["verified"]
        assert direct_run["reads"]["acknowledged"] > 0 and "writer_cpu_us" in direct_run

        sample_file = directory / "samples.jsonl"
        with subprocess.Popen([directory / "bundle/run", "sample", f"{subnet}.1", sample_file]) as sampler:
            try:
                results = measure_on_both_clients("--route=proxy", "--connections=4", "--connections=floor:proxy=2,6",
                                                  "--floor-interval-us=500", "--floor-nodes=6", "--replica-reads",
                                                  scenario="cached")
            finally:
                sampler.kill()
        assert list(results) == ["hexad, proxy", "floor, proxy, 2 connections", "floor, proxy, 6 connections"]
        proxy_run = results["hexad, proxy"]
        assert [run["verified"] for run in proxy_run["hosts"]] == [True, True] and "proxy_cpu_us" in proxy_run
        assert all(run["reads"]["acknowledged"] > 0 for run in proxy_run["hosts"])
        assert proxy_run["acknowledged"] == sum(run["acknowledged"] for run in proxy_run["hosts"])
        assert "hexad_commits_total" in json.loads(sample_file.read_text().split("\n")[0])["metrics"]["server"]

        results = run_tables("workload", "payments", "--duration=2", "--connections=2", "--system=hexad",
                             "--system=postgres")
        assert list(results) == ["hexad, direct", "postgres"] and all(run["verified"] for (run,) in results.values())
        results = run_tables("scan", "--on-replica")
        assert list(results) == ["hexad, direct, new snapshot", "hexad, direct, old snapshot"]

        run_on_all_hosts("stop", *SYSTEMS)
        run_on_all_hosts("start", "--system=hexad", "--after-power-loss")
        assert measure("--system=hexad", "--route=direct", "--skip-load")["hexad, direct"]["verified"]
        large_run = measure_on_both_clients("--system=hexad", scenario="large-pooled")["hexad, direct"]
        assert large_run["verified"] and {"read_received_bytes", "engine_cell_reads"} <= large_run.keys()
    finally:
        run_on_all_hosts("stop", "--erase", *SYSTEMS)
    for process in psutil.process_iter(["cmdline"]):
        assert str(directory) not in " ".join(process.info["cmdline"] or [])


def test_repair_reports_every_copy_of_the_killed_node(readable_directory):
    directory = readable_directory
    subnet = f"127.{random.randrange(2, 100)}.{random.randrange(256)}"
    placements = ["a writer", *(f"{site} storage" for site in "aabbbcc")]
    hosts = {f"{subnet}.{index}": placement for index, placement in enumerate(placements, 1)}
    assert create_bundle("".join(f"{address} {text}\n" for address, text in hosts.items()), directory).returncode == 0

    def run_kit(*arguments):
        result = subprocess.run([directory / "bundle/run", *arguments], capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def run_on_all_hosts(create_arguments):
        with ThreadPoolExecutor(len(hosts)) as executor:
            return "".join(executor.map(lambda address: run_kit(*create_arguments(address)), hosts))

    failed_host = f"{subnet}.6"
    try:
        run_on_all_hosts(lambda address: ("start", address, directory / address, "--system=hexad"))
        subprocess.run([directory / "bundle/bin/hexad-hexad", "status", "--wait=120",
                        f"--dir={directory}/bundle/clusters/hexad"], check=True)
        run_kit("fill", "--mib=8", "--connections=2")
        run_kit("repair", failed_host, directory / failed_host, f"--output={directory}/repair.json")
    finally:
        run_on_all_hosts(lambda address: ("stop", address, directory / address, "--erase", "--system=hexad"))
    copies = json.loads((directory / "repair.json").read_text())["copies"].values()
    assert len(copies) >= 4
    assert all(copy["node"] in ("storage-b1", "storage-b2") and copy["placed_s"] <= copy["voting_s"] for copy in copies)


@pytest.mark.parametrize("hosts_text, expected_message", [
    ("h1 a writer\nh2 a disk\n", "hosts:2: expected ADDRESS SITE"),
    ("h1 a writer\nH1 a storage\n", "hosts:2: host h1 is listed twice"),
    ("h1 a writer 2\n", "hosts:1: PROCESS_COUNT of a writer host"),
    ("h1 a writer\nh2 a storage\n", "at least 6 storage hosts in 3 sites"),
])
def test_bad_hosts_file_is_refused(tmp_path, hosts_text, expected_message):
    result = create_bundle(hosts_text, tmp_path)
    assert result.returncode == 1 and expected_message in result.stderr
    assert not (tmp_path / "bundle").exists()


def test_breakdown_ranks_machines_within_each_run(tmp_path):
    storage_hosts = [f"h{index}" for index in range(12)]
    hosts_text = "w a writer\n" + "".join(f"{host} {site} storage\n" for host, site in zip(storage_hosts, "abc" * 4))
    assert create_bundle(hosts_text, tmp_path).returncode == 0

    def create_sample(index, second):
        # Within the run, host `index` computes for `index` percent of its one core. Afterwards it only computes.
        user_s = index / 100 * min(second, 10) + max(second - 10, 0)
        totals = dict.fromkeys(["nice", "system", "iowait", "irq", "softirq", "steal", "disk_busy", "received_packets",
                                "disk_written_bytes", "sent_packets"], 0)
        return {"address": storage_hosts[index], "time": 1000 + second,
                "host": totals | {"user": user_s, "idle": second - user_s, "sent_bytes": 2e6 * second},
                "threads": {"storage": [user_s, 0], "unused": [0, 0]},
                "metrics": {"storage": {f'hexad_storage_append_seconds_bucket{{le="{bound}"}}': count * second
                                        for bound, count in [(0.001, 50), (0.002, 95), (0.004, 100), ("+Inf", 100)]}}}

    lines = [json.dumps(create_sample(index, second)) + "\n" for index in range(12) for second in range(20)]
    (tmp_path / "samples").write_text("".join(lines) + '{"address": "h0", "ti')

    def run_breakdown(start_time):
        run = {"row_changes_per_s": 5, "p99_ms": 7, "start_time": start_time, "end_time": start_time + 10}
        (tmp_path / "results").write_text(json.dumps({"hexad": [run]}))
        return subprocess.run([tmp_path / "bundle/run", "breakdown", tmp_path / "results", tmp_path / "samples"],
                              capture_output=True, text=True)

    output = " ".join(run_breakdown(1000).stdout.split())
    assert "storage: 12 machines" in output and "user % 5.00 10.00 11.00 h11" in output
    assert "sent MB/s 2.00 2.00 2.00" in output and "storage running, cores 0.05 0.10 0.11" in output
    assert "unused" not in output
    assert "storage_append p50, ms 1.00" in output and "p90, ms 2.00" in output and "p99, ms 4.00" in output
    assert "start `run sample` before" in run_breakdown(2000).stderr
