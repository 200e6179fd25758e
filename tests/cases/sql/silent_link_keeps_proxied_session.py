#!/usr/bin/python3
"""A proxied session whose link drops all packets ends after 60 s, not 5 s, while the writer still reports its role.

Usage: silent_link_keeps_proxied_session.py BINARY [control]. The control silences all of the proxy's connections to the
writer. The case runs in a network namespace of its own.
"""
import os
import re
import select
import subprocess
import sys

from psycopg.conninfo import conninfo_to_dict

from harness import Connection, Fault, encode_query, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
NAMESPACE_VARIABLE = "HEXAD_SILENT_LINK_NAMESPACE"
PADDING_BYTES = 900_000
# Three times the silence timeout.
TIMEOUT_S = 15


def find_link_ports(client_port):
    """Returns the source and destination ports of the connection that has sent PADDING_BYTES, not to `client_port`."""
    output = subprocess.run(["ss", "-HOtin"], capture_output=True, text=True, check=True).stdout
    connections = re.findall(r"^ESTAB.*?:(\d+)\s+\S+:(\d+)\s.*?bytes_acked:(\d+)", output, re.MULTILINE)
    (ports,) = [(source, destination) for source, destination, sent_bytes in connections
                if int(sent_bytes) >= PADDING_BYTES and int(destination) != client_port]
    return ports


def check_silence_timeout(cluster, is_control):
    session = Connection(conninfo_to_dict(cluster.format_dsn("--proxy")))
    session.run_query("SELECT 1" + " " * PADDING_BYTES)
    proxy_port, server_port = find_link_ports(session.address[1])
    match = f"tcp sport {server_port}" if is_control else f"tcp sport {server_port} tcp dport {proxy_port}"
    subprocess.run(["nft", "add table inet faults; add chain inet faults input { type filter hook input priority 0; };"
                    f"add rule inet faults input {match} drop"], check=True)
    session.send_messages(encode_query("SELECT 1"))
    is_readable = select.select([session.socket], [], [], TIMEOUT_S)[0]
    subprocess.run(["nft", "delete table inet faults"], check=True)
    if not is_readable:
        raise Fault("the end of the connection after 5 s", f"an open connection after {TIMEOUT_S} s")
    if session.is_open():
        raise RuntimeError(f"the rule '{match} drop' did not silence the link")


if NAMESPACE_VARIABLE not in os.environ:
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_case(check_silence_timeout, settings=SETTINGS, proxy_count=1)
