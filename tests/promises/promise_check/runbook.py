"""Brings a cluster back to health as the runbook says, and states when writes are expected to succeed."""

import json
import logging
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .cluster import Cluster
from .history import Expectation, Requirement
from .workload import CheckAborted, Workload, wait_until


def is_healthy(status: dict[str, Any]) -> bool:
    return bool(
        status["is_writable"]
        and status["min_live_copies"] == 6
        and status["active_controller"]
        and not status["changing_segment_count"]
        and not status["log_only_copy_count"]
        and not status["unhealthy_etcd_members"]
        and all(node["state"] == "up" for node in status["nodes"])
        and all(server["role"] in ("writer", "replica") for server in status["servers"])
        and all(copy["state"] == "ready" for segment in status["segments"] for copy in segment["copies"])
    )


def list_damaged_nodes(verify_output: str) -> set[str]:
    """The nodes that `hexad verify` has named, if it failed only because of their damaged files."""
    details = verify_output.partition("the copies are identical, but these nodes had damaged files")[2]
    return set(re.findall(r"^  (\S+): ", details, re.MULTILINE))


class Operator:
    def __init__(self, cluster: Cluster, workload: Workload, time_scale: float) -> None:
        self.cluster = cluster
        self.time_scale = time_scale
        self.recorder = workload.recorder
        self.get_writer = workload.get_writer_name
        self._availability_timeout = 30 * time_scale
        self._repair_timeout = 120 * time_scale

    @contextmanager
    def expect(self, promise: str, situation: str, requirement: Requirement) -> Iterator[None]:
        start = time.monotonic()
        try:
            yield
        finally:
            self.recorder.history.expectations.append(
                Expectation(promise, situation, requirement, start, time.monotonic())
            )

    def wait_for_commit(self, timeout: float | None = None) -> bool:
        """Returns whether a transaction that began after this call was acknowledged within `timeout`."""
        start = time.monotonic()
        while time.monotonic() < start + (timeout or self._availability_timeout):
            if self.recorder.last_acknowledged and self.recorder.last_acknowledged.invoked > start:
                return True
            time.sleep(0.02)
        return False

    def expect_commit(self, promise: str, situation: str) -> None:
        with self.expect(promise, situation, Requirement.AVAILABLE):
            is_available = self.wait_for_commit()
        if not is_available:
            self.save_status(f"no commit: {situation}")

    def resume_all(self) -> None:
        self.cluster.apply_action("resume", self.cluster.processes)
        self.cluster.start_processes(self.cluster.processes)

    def recover_from_damage(self) -> None:
        """Every node runs, so no wait needs an operator. It only empties a corrupt disk that its node refuses."""
        with self.expect("P1", "all processes restarted after a loss of data", Requirement.AVAILABLE):
            for _ in range(12):
                if self.wait_for_commit(10 * self.time_scale):
                    break
                self._empty_refused_disks()
                self.save_status("no commit after a loss of data")
        self.verify_volume()

    def cancel_drain(self, node: str) -> None:
        wait_until(
            lambda: self.cluster.try_command("node", "drain", node, "--cancel")[0],
            self._repair_timeout,
            f"the drain of {node} is cancelled",
        )

    def declare_lost(self, target: str) -> None:
        """Repeats the command until enough of the processes that must hear it have started."""
        logging.info("declare %s lost", target)
        wait_until(
            lambda: self.cluster.try_command("node", "declare-lost", target)[0],
            self._repair_timeout,
            f"{target} is declared lost",
        )

    def wait_for_health(self) -> None:
        def check_health() -> bool:
            self._empty_refused_disks()
            return is_healthy(self.cluster.get_status())

        try:
            wait_until(check_health, self._repair_timeout, "every process is up and every segment has six ready copies")
        except CheckAborted:
            self.save_status("not healthy")
            raise

    def verify_volume(self) -> None:
        """Retries a verification that could not complete. One that found a defect is a violation.

        Files that a fault has corrupted may be reported, but a later verification must pass within the timeout.
        """

        def try_verify() -> bool:
            self.wait_for_health()
            is_successful, output = self.cluster.try_command("verify")
            logging.info("hexad verify: %s", output.strip())
            if "cannot complete the verification" in output or "no server is the writer" in output:
                return False
            if (damaged_nodes := list_damaged_nodes(output)) and damaged_nodes <= self.cluster.corrupted_nodes:
                return False
            if not is_successful:
                self.recorder.record_violation("P1", "verify_failed", output)
            return True

        wait_until(try_verify, self._repair_timeout, "hexad verify completes")
        self.cluster.corrupted_nodes.clear()

    def save_status(self, reason: str) -> dict[str, Any]:
        status = self.cluster.get_status()
        path = self.cluster.directory.parent / f"status-{time.monotonic():.0f}.json"
        path.write_text(json.dumps(status))
        logging.warning("%s; see %s\n%s", reason, path.name, self.cluster.require_command("status"))
        return status

    def _empty_refused_disks(self) -> None:
        refusing_nodes = [name for name in self.cluster.corrupted_nodes if not self.cluster.is_running(name)]
        self.cluster.apply_action("wipe", refusing_nodes)
        self.cluster.start_processes(refusing_nodes)
