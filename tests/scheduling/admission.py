"""Admits the tests of all workers in the order of the queue, up to a budget of cores."""

import contextlib
import fcntl
import json
import os
import time
from pathlib import Path

from .requirements import Requirements

# The rest is for bursts, and for a machine that is slower than the one that the core counts are from.
BUDGET_SHARE = 0.8
MIN_IDLE_SHARE = 0.2
# A machine that is busy for another reason delays a test only this long.
MAX_IDLE_WAIT_S = 30
POLL_PERIOD_S = 0.05
SAMPLE_PERIOD_S = 0.25


def measure_idle_share():
    """A core that waits for the disk is not idle."""
    def read_ticks():
        with open("/proc/stat") as file:
            return list(map(int, file.readline().split()[1:9]))

    start_ticks = read_ticks()
    time.sleep(SAMPLE_PERIOD_S)
    ticks = [end - start for start, end in zip(start_ticks, read_ticks())]
    return ticks[3] / max(1, sum(ticks))


def sum_running_cores(requests):
    return sum(request["core_count"] for request in requests if request["is_running"])


def select_next_request(requests, core_budget):
    """Returns the request that may start now, or None. One that exceeds `core_budget` runs alone."""
    has_heavy_request = any(request["is_heavy"] for request in requests)
    candidates = [request for request in requests
                  if not request["is_running"] and not (request["is_timed"] and has_heavy_request)]
    first_request = min(candidates, key=lambda request: request["queue_index"], default=None)
    running_core_count = sum_running_cores(requests)
    if first_request and running_core_count > 0 and running_core_count + first_request["core_count"] > core_budget:
        return None
    return first_request


class Admission:
    """One worker's access to `requests_file`, which has each worker's waiting or running request."""

    def __init__(self, requests_file: Path):
        self.requests_file = requests_file
        self.core_budget = len(os.sched_getaffinity(0)) * BUDGET_SHARE
        self.pid = str(os.getpid())

    @contextlib.contextmanager
    def edit_requests(self):
        """Yields the requests by pid, without those of workers that have crashed."""
        with self.requests_file.open("r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            previous_text = file.read()
            requests = {pid: request for pid, request in json.loads(previous_text or "{}").items()
                        if os.path.exists(f"/proc/{pid}")}
            yield requests
            if (text := json.dumps(requests)) != previous_text:
                file.seek(0)
                file.write(text)
                file.truncate()

    def acquire_cores(self, queue_index: int, requirements: Requirements):
        request = {"queue_index": queue_index, "is_running": False, "core_count": requirements.core_count,
                   "is_heavy": requirements.is_heavy, "is_timed": requirements.is_timed}
        idle_deadline, may_start = None, False
        while True:
            with self.edit_requests() as requests:
                requests[self.pid] = request
                is_next = select_next_request(requests.values(), self.core_budget) is request
                if is_next and (may_start or sum_running_cores(requests.values()) < self.core_budget / 3):
                    request["is_running"] = True
                    return
            if is_next:
                idle_deadline = idle_deadline or time.monotonic() + MAX_IDLE_WAIT_S
                may_start = measure_idle_share() >= MIN_IDLE_SHARE or time.monotonic() >= idle_deadline
            else:
                may_start = False
                time.sleep(POLL_PERIOD_S)

    def release_cores(self):
        with self.edit_requests() as requests:
            requests.pop(self.pid, None)
