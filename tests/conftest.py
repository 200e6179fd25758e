"""Schedules a parallel run: the longest tests start first, and a test waits for idle cores before it starts."""

import collections
import fcntl
import json
import os
import time
from pathlib import Path

import pytest

CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hexad"
DURATIONS_FILE = CACHE_DIRECTORY / "test_durations.json"
# For a test that has not passed on this machine yet, by its directory.
DEFAULT_DURATIONS_S = {"promises": 200, "cases": 30, "bench": 30}
FALLBACK_DURATION_S = 10
# One worker for each this many cores never waits, so a machine that is busy for another reason is not waited for.
CORES_PER_UNGATED_WORKER = 4
MIN_IDLE_SHARE = 0.2
SAMPLE_PERIOD_S = 0.25
MAX_WAIT_S = 30


def get_test_id(node_id):
    """Removes the suffix that --dist loadgroup appends."""
    test_id, _, group_name = node_id.rpartition("@")
    return test_id if test_id and "]" not in group_name else node_id


def get_directory_name(node_id):
    return node_id.split("/")[1]


def load_durations():
    try:
        return json.loads(DURATIONS_FILE.read_text())
    except (OSError, ValueError):
        return {}


def measure_idle_share():
    """A core that waits for the disk is not idle."""
    def read_ticks():
        with open("/proc/stat") as file:
            return list(map(int, file.readline().split()[1:9]))

    start_ticks = read_ticks()
    time.sleep(SAMPLE_PERIOD_S)
    ticks = [end - start for start, end in zip(start_ticks, read_ticks())]
    return ticks[3] / max(1, sum(ticks))


class Controller:
    """Records each test's duration, and gives all workers the same earlier ones."""

    def __init__(self):
        self.earlier_durations = load_durations()
        self.durations = collections.Counter()
        self.failed_ids = set()

    @pytest.hookimpl(optionalhook=True)
    def pytest_configure_node(self, node):
        node.workerinput["durations"] = self.earlier_durations

    def pytest_runtest_logreport(self, report):
        self.durations[get_test_id(report.nodeid)] += report.duration
        if report.failed:
            self.failed_ids.add(get_test_id(report.nodeid))

    def pytest_terminal_summary(self, terminalreporter):
        totals = collections.Counter()
        for test_id, duration in self.durations.items():
            totals[get_directory_name(test_id)] += duration
        for name, duration in totals.most_common():
            terminalreporter.write_line(f"tests/{name} occupied workers for {duration:.0f} s")

    def pytest_sessionfinish(self):
        passed = {key: round(value, 1) for key, value in self.durations.items() if key not in self.failed_ids}
        CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        temporary_file = DURATIONS_FILE.with_suffix(f".{os.getpid()}")
        temporary_file.write_text(json.dumps(load_durations() | passed))
        temporary_file.replace(DURATIONS_FILE)


class Worker:
    def __init__(self, worker_input):
        self.durations = worker_input["durations"]
        worker_index = int(worker_input["workerid"].removeprefix("gw"))
        self.is_gated = worker_index >= max(1, len(os.sched_getaffinity(0)) // CORES_PER_UNGATED_WORKER)
        self.previous_group = None

    @staticmethod
    def get_group(item):
        marker = item.get_closest_marker("xdist_group")
        return marker.args[0] if marker else item.nodeid

    def get_duration(self, item):
        default_s = DEFAULT_DURATIONS_S.get(get_directory_name(item.nodeid), FALLBACK_DURATION_S)
        return self.durations.get(get_test_id(item.nodeid), default_s)

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        totals = collections.Counter()
        for item in items:
            totals[self.get_group(item)] += self.get_duration(item)
        items.sort(key=lambda item: (-totals[self.get_group(item)], self.get_group(item)))

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item):
        """Waits outside the test's timeout and duration. The lock keeps clusters from starting at the same moment."""
        if self.is_gated and self.get_group(item) != self.previous_group and self.get_duration(item) >= 1:
            deadline = time.monotonic() + MAX_WAIT_S
            with open(__file__) as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                while time.monotonic() < deadline and measure_idle_share() < MIN_IDLE_SHARE:
                    pass
        self.previous_group = self.get_group(item)
        yield


def pytest_configure(config):
    config.pluginmanager.register(Worker(config.workerinput) if hasattr(config, "workerinput") else Controller())
