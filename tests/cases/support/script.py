"""The conventions of a case.

`NAME.py BINARY [control]` exits with 0 if the bug is absent, 1 if it exists, and 2 if the set-up failed.
"""
import ctypes
import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from integration.harness.cluster_directory import SetupError

START_TIME = time.monotonic()
CLONE_NEWNS, CLONE_NEWNET = 0x00020000, 0x40000000


class Fault(Exception):
    """The bug exists. The arguments are a description, or the expected and the actual result."""

    def __str__(self):
        return "expected {}, got {}".format(*self.args) if len(self.args) == 2 else super().__str__()


def get_binary():
    return os.path.abspath(sys.argv[1])


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout=10, interval=0.25):
    """Returns the first true result of `predicate`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def require_condition(description, predicate, timeout_seconds=60):
    """Like wait_until, but raises SetupError after `timeout_seconds`."""
    if result := wait_until(predicate, timeout_seconds):
        return result
    raise SetupError(f"expected {description} within timeout_seconds={timeout_seconds}")


def pause_process(pid):
    """SIGSTOP reaches one thread first, and the others run until that one has been scheduled."""
    def is_stopped(thread_directory):
        try:
            return (thread_directory / "stat").read_text().rpartition(")")[2].split()[0] == "T"
        except (FileNotFoundError, ProcessLookupError):
            return True

    os.kill(pid, signal.SIGSTOP)
    check_setup(wait_until(lambda: all(map(is_stopped, Path(f"/proc/{pid}/task").iterdir())), interval=0.002),
                f"process {pid} has not stopped")


def check_setup(condition, message):
    if not condition:
        raise SetupError(message)


def enter_private_namespaces(flags=CLONE_NEWNS | CLONE_NEWNET):
    """Moves this process into a new mount namespace, and by default a new network namespace. Needs root."""
    if ctypes.CDLL(None, use_errno=True).unshare(flags) != 0:
        print(f"unshare failed: {os.strerror(ctypes.get_errno())}", file=sys.stderr)
        sys.exit(2)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    if flags & CLONE_NEWNET:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_case(find_fault):
    """Calls find_fault(is_control), and exits. The bug exists if that returns a description or raises Fault."""
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["control"]):
        print(f"usage: {sys.argv[0]} BINARY [control]")
        sys.exit(2)
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        fault = find_fault(sys.argv[2:] == ["control"])
    except Fault as error:
        fault = str(error) or "no description"
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print(f"FAULT: {fault}" if fault else "OK")
    sys.exit(1 if fault else 0)
