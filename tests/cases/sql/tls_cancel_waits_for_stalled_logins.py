#!/usr/bin/python3
"""A cancel request over TLS, as asyncpg sends it, waits for stalled logins, and its statement commits meanwhile.

Usage: tls_cancel_waits_for_stalled_logins.py BINARY [control]. The control omits the stalled logins.
"""
import asyncio
import contextlib
import resource
import socket
import struct

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
STALLED_LOGIN_COUNT = 800
PROXY_STALLED_LOGIN_COUNT = 2800
LOCK_RELEASE_DELAY_S = 3


async def check_cancellation(cluster: Cluster, uses_proxy: bool, stalled_count: int) -> None:
    options = conninfo_to_dict(cluster.format_dsn(*(["--proxy"] if uses_proxy else [])))
    holder = cluster.open_connection()
    address = (options["host"], int(options["port"]))
    connection = await asyncpg.connect(host=options["host"], port=options["port"], user=options["user"],
                                       password=options["password"], database="hexad", ssl="require")
    holder.run_query("BEGIN; SELECT * FROM accounts FOR UPDATE")
    with contextlib.ExitStack() as stack:
        for _ in range(stalled_count):
            stack.enter_context(socket.create_connection(address)).sendall(struct.pack("!ii", 8, 80877103))
        with contextlib.suppress(asyncio.TimeoutError):
            await connection.execute("UPDATE accounts SET balance = 1", timeout=0.3)
        await asyncio.sleep(LOCK_RELEASE_DELAY_S)
        holder.run_query("ROLLBACK")
        balance = await connection.fetchval("SELECT balance FROM accounts")
    await connection.close()
    if balance:
        raise Fault(f"a cancelled UPDATE with uses_proxy={uses_proxy}",
                    f"a commit {LOCK_RELEASE_DELAY_S} s after the driver's timeout")


def check_server_and_proxy(cluster: Cluster, is_control: bool) -> None:
    cluster.open_connection().run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); "
                                        "INSERT INTO accounts VALUES (1, 0)")
    for uses_proxy, stalled_count in ((False, STALLED_LOGIN_COUNT), (True, PROXY_STALLED_LOGIN_COUNT)):
        asyncio.run(check_cancellation(cluster, uses_proxy, 0 if is_control else stalled_count))


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_case(check_server_and_proxy, settings=SETTINGS, proxy_count=1)
