"""Runs `hexad bench` beside the recording clients, for load. It verifies its own tables when it is interrupted."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

from .recorder import Recorder
from .workload import wait_until


class BackgroundLoad:
    def __init__(self, binary: Path, dsn: str, flags: list[str], output_directory: Path, time_scale: float) -> None:
        self._timeout = 180 * time_scale
        self._log_path = output_directory / "bench.log"
        self._result_path = output_directory / "bench.json"
        with self._log_path.open("w") as log, self._result_path.open("w") as result:
            self._process = subprocess.Popen(
                [
                    str(binary),
                    "bench",
                    "--dsn",
                    dsn,
                    "--json",
                    "--duration",
                    "86400",
                    "--warmup",
                    "1",
                    "--recovery-timeout",
                    str(round(self._timeout)),
                    *flags,
                ],
                stdout=result,
                stderr=log,
            )

    def wait_until_loaded(self) -> None:
        wait_until(
            lambda: "row changes/s" in self._log_path.read_text() or self._process.poll() is not None,
            self._timeout,
            "hexad bench has loaded its tables",
        )

    def finish(self, recorder: Recorder) -> dict[str, Any]:
        """Returns the totals of the run."""
        self._process.send_signal(signal.SIGINT)
        wait_until(lambda: self._process.poll() is not None, 2 * self._timeout, "hexad bench has verified its tables")
        result = json.loads(self._result_path.read_text() or "{}")
        if self._process.returncode != 0 or not result.get("verified") or result["violations"]:
            recorder.record_violation(
                "P1",
                "bench_failed",
                f"exit status {self._process.returncode}: "
                f"{result.get('violation_examples')} {self._log_path.read_text()[-300:]}",
            )
        return {key: result.get(key) for key in ("row_changes", "acknowledged", "refused", "unknown", "errors")}

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
