"""The ledger on a healthy cluster: its results, its network traffic and its memory."""

import json
import re
import subprocess
import sys

import pytest

from harness import REPOSITORY, run_hexad

MEBIBYTE = 1 << 20
COPY_COUNT = 6
MAX_BYTES_PER_ROW_CHANGE = 128


def run_bench(cluster, *arguments):
    output = run_hexad("bench", "--dsn", cluster.dsn, "--json", "--threads", 2, "--warmup", 0, *arguments).stdout
    return json.loads(output)


def count_storage_socket_bytes(cluster):
    """Returns the kernel's counts of the bytes sent to storage nodes and received from them, by any process."""
    ports = [cluster.get_process_config(name)["port"] for name in cluster.list_names("storage")]
    port_filter = " or ".join(f"dport = :{port}" for port in ports)
    output = subprocess.run(["ss", "-Htin", port_filter], capture_output=True, text=True, check=True).stdout
    return [sum(map(int, re.findall(rf"{counter}:(\d+)", output))) for counter in ("bytes_acked", "bytes_received")]


@pytest.mark.parametrize("distribution", ["zipf", "uniform"])
@pytest.mark.parametrize("mode", [[], ["--interactive"]], ids=["pipelined", "interactive"])
def test_reference_ledger_passes_its_checks(cluster, distribution, mode):
    command = [sys.executable, REPOSITORY / "bench/ledger.py", cluster.dsn, "--distribution", distribution, *mode]
    subprocess.run([*command, "--accounts=20000", "--clients=8", "--threads=2", "--duration=1"], check=True)
    cluster.verify_copies()


def test_only_redo_crosses_network(create_cluster):
    cluster = create_cluster(nodes_per_site=4, replicas=0)
    run_bench(cluster, "--accounts", 100_000, "--duration", 1, "--rate", 1000, "--connections", 4)
    old_status = cluster.get_complete_status()
    old_sent_bytes, old_received_bytes = count_storage_socket_bytes(cluster)

    # The reference workload, which has a constant memo.
    result = run_bench(cluster, "--accounts", 100_000, "--skip-load", "--fixed-memo", "--duration", 4,
                       "--connections", 256)

    status = cluster.get_complete_status()
    sent_bytes, received_bytes = count_storage_socket_bytes(cluster)
    change_count = result["row_changes"] * COPY_COUNT
    reported = (status["redo_bytes_sent"] - old_status["redo_bytes_sent"]) / change_count
    sent = (sent_bytes - old_sent_bytes) / change_count
    received = (received_bytes - old_received_bytes) / change_count
    print(f"bytes per row change per copy: {reported:.1f} reported, {sent:.1f} sent, {received:.1f} received")
    assert status["page_reads"] == old_status["page_reads"]
    assert 0 < reported <= sent
    assert sent + received <= MAX_BYTES_PER_ROW_CHANGE


class MemoryLimitExceeded(Exception):
    pass


KNOWN_ISSUE = pytest.mark.xfail(raises=MemoryLimitExceeded, strict=False,
                                reason="a known issue; the peak depends on how the loads overlap")


@pytest.mark.parametrize("load_connection_count", [1, pytest.param(8, marks=KNOWN_ISSUE)])
def test_data_ten_times_larger_than_cache(create_cluster, load_connection_count):
    cache_bytes = 24 * MEBIBYTE
    # Connections, queues and the allocator's free lists. Less than half of the data.
    max_overhead_bytes = 96 * MEBIBYTE
    cluster = create_cluster(replicas=0, segment_size="16MiB", cache_size=cache_bytes,
                             settings={"server.replica_backlog": "4MiB", "server.max_undurable_redo": "8MiB"})

    result = run_bench(cluster, "--accounts", 3_100_000, "--distribution", "uniform", "--duration", 5,
                       "--connections", 16, "--load-connections", load_connection_count)

    status = cluster.get_complete_status()
    resident_bytes = cluster.get_resident_bytes("server-a1")
    print(f"{resident_bytes // MEBIBYTE} MiB resident, {status['page_read_requests']} requests "
          f"for {status['page_reads']} page reads")
    assert result["verified"]
    assert int(re.search(r"(\d+) pages", cluster.verify_copies())[1]) * 8192 >= 10 * cache_bytes
    assert status["segment_count"] > len(cluster.list_names("storage")), "the volume did not grow"
    assert 0 < status["page_reads"] <= status["page_read_requests"] <= 1.05 * status["page_reads"]
    if resident_bytes > cache_bytes + max_overhead_bytes:
        raise MemoryLimitExceeded(resident_bytes)
