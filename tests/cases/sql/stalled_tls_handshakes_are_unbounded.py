#!/usr/bin/python3
"""A server and a proxy must bound their concurrent TLS handshakes, or those of a login storm time out together.

Usage: stalled_tls_handshakes_are_unbounded.py BINARY [control]. The control opens only SLOT_COUNT connections.
"""
import contextlib
import resource
import select
import socket
import struct
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Fault, run_case, wait_until

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SLOT_COUNT = 256
CONNECTION_COUNT = 800


def check_handshake_count(dsn: str, slot_timeout_s: float, connection_count: int) -> None:
    options = conninfo_to_dict(dsn)
    poller = select.poll()
    start_time = time.monotonic()
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            client = stack.enter_context(socket.create_connection((options["host"], int(options["port"]))))
            client.sendall(struct.pack("!ii", 8, 80877103))
            poller.register(client, select.POLLIN)
        if not wait_until(lambda: len(poller.poll(0)) >= SLOT_COUNT, timeout=60):
            raise RuntimeError(f"fewer than {SLOT_COUNT} SSLRequests were answered")
        time.sleep(0.2)
        reply_count = len(poller.poll(0))
        max_reply_count = SLOT_COUNT * (1 + int((time.monotonic() - start_time) / slot_timeout_s))
    if reply_count > max_reply_count:
        raise Fault(f"at most {max_reply_count} answered SSLRequests with slot_timeout_s={slot_timeout_s}", reply_count)


def check_server_and_proxy(cluster: Cluster, is_control: bool) -> None:
    connection_count = SLOT_COUNT if is_control else CONNECTION_COUNT
    check_handshake_count(cluster.format_dsn(), 2, connection_count)
    check_handshake_count(cluster.format_dsn("--proxy"), 0.5, connection_count)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_case(check_server_and_proxy, settings=SETTINGS, proxy_count=1)
