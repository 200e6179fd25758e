#!/usr/bin/python3
"""A proxied session must outlive the 5 s silence timeout while only the writer's session threads are stalled.

Usage: busy_thread_ends_proxied_session.py BINARY [control]. The control does not stall the threads.
"""
import concurrent.futures
import contextlib
import ctypes
import os
import time
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict

from harness import Connection, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SESSION_COUNT = 40
# The second padding size fills the links' receive buffers, for longer than the default TCP_USER_TIMEOUT of 30 s.
STALL_DURATION_S_BY_PADDING_SIZE = {0: 16, 250_000: 40}
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_ALL = 0x40000000


def call_ptrace(request, thread_id):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request:#x} failed for thread {thread_id}")


@contextlib.contextmanager
def stall_session_threads(pid):
    thread_ids = [int(path.parent.name) for path in Path(f"/proc/{pid}/task").glob("*/comm")
                  if "session-" in path.read_text()]
    if not thread_ids:
        raise RuntimeError(f"process {pid} has no session thread")
    with contextlib.ExitStack() as stack:
        for thread_id in thread_ids:
            call_ptrace(PTRACE_SEIZE, thread_id)
            call_ptrace(PTRACE_INTERRUPT, thread_id)
            os.waitpid(thread_id, WAIT_ALL)
            stack.callback(call_ptrace, PTRACE_DETACH, thread_id)
        yield


def check_sessions_survive(cluster, is_control):
    options = conninfo_to_dict(cluster.format_dsn("--proxy"))
    sessions = [Connection(options) for _ in range(SESSION_COUNT)]
    for padding_size, stall_duration_s in STALL_DURATION_S_BY_PADDING_SIZE.items():
        with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
            with contextlib.nullcontext() if is_control else stall_session_threads(cluster.get_pid()):
                results = [executor.submit(session.run_query, "SELECT 1" + " " * padding_size) for session in sessions]
                time.sleep(stall_duration_s)
        if failed_count := sum(result.exception() is not None for result in results):
            raise Fault("a reply in every session", f"failed_count={failed_count} with padding_size={padding_size}")


run_case(check_sessions_survive, settings=SETTINGS, proxy_count=1)
