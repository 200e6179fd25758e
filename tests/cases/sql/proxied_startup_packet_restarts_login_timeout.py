#!/usr/bin/python3
"""A proxied client that sends its startup packet after 9 s, and never logs in, is closed after 19 s, not 10 s.

Usage: proxied_startup_packet_restarts_login_timeout.py BINARY [control]. The control sends the packet at once.
"""
# xfail: known issue
import socket
import ssl
import struct
import time

from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Fault, encode_message, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
STARTUP_DELAY_S = 9
MAX_DURATION_S = 14


def check_timeout(cluster: Cluster, is_control: bool) -> None:
    options = conninfo_to_dict(cluster.format_dsn("--proxy"))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    start_time = time.monotonic()
    tcp_socket = socket.create_connection((options["host"], int(options["port"])), timeout=60)
    tcp_socket.sendall(struct.pack("!ii", 8, 80877103))
    tcp_socket.recv(1)
    with context.wrap_socket(tcp_socket) as tls_socket:
        time.sleep(0 if is_control else STARTUP_DELAY_S)
        startup = f"user\0{options['user']}\0database\0hexad\0\0".encode()
        tls_socket.sendall(encode_message(b"", struct.pack("!i", 3 << 16) + startup))
        while tls_socket.recv(4096):
            pass
    if (duration_s := time.monotonic() - start_time) > MAX_DURATION_S:
        raise Fault("the end of the connection after 10 s", f"duration_s={duration_s:.1f}")


run_case(check_timeout, settings=SETTINGS, proxy_count=1)
