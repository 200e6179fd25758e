#!/usr/bin/python3
"""`hexad verify` requests a copy that has moved for 30 s, and then fails, although every node is up.

Usage: verify_fails_when_a_copy_moves.py BINARY [control]
The control moves no copy.
"""
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import SHORT_LOG_SETTINGS, Cluster, SetupError, print_log, run_case

SEGMENT_COUNT = 4
MIN_TEST_SECONDS = 30
MAX_TEST_SECONDS = 400
MIN_MOVE_COUNT = 5


def move_copies(cluster, stop_event, moved_event):
    """Moves copies until `stop_event` is set, and sets `moved_event` after MIN_MOVE_COUNT. Returns the move count."""
    move_count = 0
    for site, segment in itertools.cycle(itertools.product("abc", range(SEGMENT_COUNT))):
        if move_count >= MIN_MOVE_COUNT:
            moved_event.set()
        if stop_event.is_set():
            return move_count
        for node in cluster.list_copy_nodes(segment, site=site, role="voter")[:1]:
            # The command fails if the rebalancer has just moved that copy.
            move_count += cluster.run_command("copy", "replace", str(segment), node, check=False).returncode == 0


def repeat_verification(cluster, moved_event):
    """Runs `hexad verify` for MIN_TEST_SECONDS, and until `moved_event` is set. Returns the first fault."""
    first_time, run_count = time.monotonic(), 0
    while (start_time := time.monotonic()) < first_time + (
        MIN_TEST_SECONDS if moved_event.is_set() else MAX_TEST_SECONDS
    ):
        result = cluster.run_command("verify", check=False)
        run_count += 1
        if result.returncode != 0:
            return (
                f"expected hexad verify to exit 0, got {result.returncode} after {time.monotonic() - start_time:.0f} s "
                f"in run {run_count}: {result.stderr.strip().splitlines()[-1]}"
            )
    print_log(f"run_count={run_count}")
    return None


def find_fault(is_control):
    with Cluster(nodes_per_site=3, segment_count=SEGMENT_COUNT, settings=SHORT_LOG_SETTINGS) as cluster:
        cluster.load_rows(60)
        cluster.run_command("status", "--wait", "60")
        stop_event, moved_event = threading.Event(), threading.Event()
        if is_control:
            stop_event.set()
            moved_event.set()
        with ThreadPoolExecutor(1) as executor:
            moves = executor.submit(move_copies, cluster, stop_event, moved_event)
            try:
                fault = repeat_verification(cluster, moved_event)
            finally:
                stop_event.set()
        print_log(f"move_count={moves.result()}")
        if not fault and not is_control and moves.result() < MIN_MOVE_COUNT:
            raise SetupError(f"expected at least {MIN_MOVE_COUNT} moves, got {moves.result()}")
        print_log("without moves:", cluster.run_command("verify").stdout.partition("\n")[0])
        return fault


run_case(find_fault)
