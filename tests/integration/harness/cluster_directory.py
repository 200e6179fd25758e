"""The commands, files and processes of a cluster. The integration tests and the bug cases all build on this."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("HEXAD_BINARY", REPOSITORY / "build/release/hexad")).resolve()
PROCESS_KINDS = ("etcd", "storage", "controller", "server", "proxy")


class SetupError(AssertionError):
    """A command that must succeed has failed, or the test did not reach the state that it checks."""


def create_data_directory(prefix: str) -> str:
    """Creates a temporary directory in DATA_DIRECTORY, which tests/conftest.py points at a tmpfs, or in /var/tmp."""
    return tempfile.mkdtemp(prefix=prefix, dir=os.environ.get("DATA_DIRECTORY", "/var/tmp"))


def get_etcd_flags() -> dict[str, int]:
    """Returns the flag of `hexad local up` for HEXAD_TEST_ETCD_MEMBERS. Earlier releases lack it, and have nine."""
    member_count = int(os.environ.get("HEXAD_TEST_ETCD_MEMBERS", "9"))
    return {} if member_count == 9 else {"etcd_members": member_count}


def run_hexad(*arguments: object, check: bool = True, input_text: str = "", timeout_s: float = 600,
              binary: Path = BINARY) -> subprocess.CompletedProcess[str]:
    """Runs the binary and returns its CompletedProcess. With `check`, a failure fails the test with its output."""
    command = [str(binary), *map(str, arguments)]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=timeout_s)
    if check and result.returncode != 0:
        raise SetupError(f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


class ClusterDirectory:
    """The directory that contains a cluster's cluster.toml."""

    def __init__(self, directory: Path | str, binary: Path = BINARY):
        self.binary = binary
        self.directory = Path(directory)

    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `hexad ARGUMENTS --dir DIR`, with the options of run_hexad."""
        return run_hexad(*arguments, "--dir", self.directory, binary=self.binary, **options)

    def read_config(self) -> dict[str, Any]:
        return tomllib.loads((self.directory / "cluster.toml").read_text())

    def list_names(self, kind: str | None = None, site: str | None = None) -> list[str]:
        config = self.read_config()
        kinds = [kind] if kind else PROCESS_KINDS
        tables = [table for table_kind in kinds for table in config.get(table_kind, [])]
        return [table["name"] for table in tables if site in (None, table["site"])]

    def get_process_config(self, name: str) -> dict[str, Any]:
        """Returns the process's table: host, port, metrics_port, and client_port, status_port or peer_port."""
        config = self.read_config()
        table = next(table for kind in PROCESS_KINDS for table in config.get(kind, []) if table["name"] == name)
        return {"host": "127.0.0.1"} | table

    def get_pid(self, name: str) -> int | None:
        """Returns None unless the process is running."""
        try:
            pid, start_time, _ = (self.directory / name / "pid").read_text().split()
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except (OSError, ValueError):
            return None
        has_exited = fields[0] == "Z" and fields[17] == "1"
        return int(pid) if fields[19] == start_time and not has_exited else None

    def get_resident_bytes(self, name: str, counter: str = "RssAnon") -> int:
        """Returns a memory counter of /proc/PID/status, by default the anonymous resident memory."""
        status = Path(f"/proc/{self.get_pid(name)}/status").read_text()
        return int(re.findall(rf"{counter}:\s+(\d+) kB", status)[0]) << 10

    def read_log(self, name: str) -> str:
        return (self.directory / name / "log").read_text(errors="replace")

    def fetch_metrics(self, name: str) -> str:
        """Returns the process's metrics in the Prometheus text format."""
        process = self.get_process_config(name)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{process['host']}:{process['metrics_port']}/metrics", timeout=60) as response:
            return response.read().decode()

    def format_dsn(self, *arguments: str) -> str:
        """Takes the arguments of `hexad dsn`."""
        return self.run_command("dsn", *arguments, check=True).stdout.strip()

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run_command("status", "--json", check=True).stdout)

    def get_status_text(self) -> str:
        result = self.run_command("status", check=False)
        return (result.stdout + result.stderr).strip()

    def is_healthy(self, timeout_s: int) -> bool:
        """Returns whether `hexad status --wait` succeeds within `timeout_s`."""
        return self.run_command("status", "--wait", timeout_s, check=False).returncode == 0

    def kill_local_cluster(self) -> None:
        self.run_command("local", "kill", "all", check=False)
        self.run_command("local", "down", check=False)

    def copy_logs(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        for log_file in self.directory.glob("*/log"):
            shutil.copy(log_file, output_directory / f"{log_file.parent.name}.log")
