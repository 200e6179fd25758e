import json
import re
import signal
import subprocess
import threading
from typing import Any

from .cluster_directory import BINARY
from .waiting import DEFAULT_TIMEOUT_S, wait_until

PROGRESS_PATTERN = re.compile(r"(\d+) row changes/s")
# The duration is only a backstop, which ends the load if the test process dies.
DEFAULT_FLAGS = {
    "rate": 5000,
    "accounts": 20_000,
    "connections": 16,
    "threads": 1,
    "warmup": 0,
    "duration": 900,
    "recovery_timeout": DEFAULT_TIMEOUT_S,
}


class Load:
    """`hexad bench` in the background. `flags` are its flags; a list repeats one, and False omits one.

    The benchmark records the outcome of every transaction, and at the end checks that each acknowledged one is
    present, each refused one is absent, and every other is whole or absent.
    """

    def __init__(self, dsn: str, **flags: Any):
        command = [str(BINARY), "bench", "--json", "--dsn", dsn]
        for name, values in (DEFAULT_FLAGS | flags).items():
            flag = "--" + name.replace("_", "-")
            for value in values if isinstance(values, list) else [values]:
                command += [] if value is False else [flag] if value is True else [flag, str(value)]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.progress_lines: list[str] = []
        self.rates: list[int] = []
        self.reader = threading.Thread(target=self.read_progress, daemon=True)
        self.reader.start()

    def read_progress(self) -> None:
        assert self.process.stderr is not None
        for line in self.process.stderr:
            self.progress_lines.append(line)
            if match := PROGRESS_PATTERN.search(line):
                self.rates.append(int(match[1]))

    def wait_for_commits(self, second_count: int = 1) -> None:
        """Waits until commits were acknowledged in `second_count` one-second intervals that began after this call."""
        first_index = len(self.rates) + 1

        def has_progressed() -> bool:
            assert self.process.poll() is None, "the load has ended:\n" + "".join(self.progress_lines[-30:])
            return sum(rate > 0 for rate in self.rates[first_index:]) >= second_count

        wait_until(has_progressed, "commits are acknowledged", DEFAULT_TIMEOUT_S + second_count)

    def finish_and_verify(self) -> dict[str, Any]:
        """Ends the load, fails unless the tables match its record, and returns the benchmark's result."""
        self.process.send_signal(signal.SIGINT)
        result = self.wait_for_result()
        print({key: result[key] for key in ("longest_pause_ms", "acknowledged", "refused", "unknown", "errors")})
        return result

    def wait_for_result(self) -> dict[str, Any]:
        """Like finish_and_verify, but lets the load run for its duration."""
        assert self.process.stdout is not None
        output = self.process.stdout.read()
        self.reader.join()
        assert self.process.wait() == 0, "hexad bench failed:\n" + "".join(self.progress_lines[-30:])
        result = json.loads(output)
        assert result["verified"] and result["acknowledged"] > 0
        return result

    def finish_without_failures(self) -> dict[str, Any]:
        """Like finish_and_verify, and also requires that every transaction that was sent committed."""
        result = self.finish_and_verify()
        failures = {key: result[key] for key in ("refused", "unknown", "lost_connections", "errors") if result[key]}
        assert not failures, "".join(self.progress_lines[-60:])
        return result

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()
