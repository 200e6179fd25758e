#!/usr/bin/python3
"""A cancel request over TLS, as asyncpg sends it, waits for stalled logins, and its statement commits meanwhile.

Usage: tls_cancel_waits_for_stalled_logins.py BINARY [control]. The control omits the stalled logins.
"""
import asyncio
import contextlib
import socket
import struct

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
STALLED_LOGIN_COUNT = 800
LOCK_RELEASE_DELAY_S = 3


async def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    options = conninfo_to_dict(cluster.run_command("local", "dsn"))
    holder = cluster.open_connection()
    holder.run_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
    connection = await asyncpg.connect(host=options["host"], port=options["port"], user=options["user"],
                                       password=options["password"], database="hexad", ssl="require")
    holder.run_query("BEGIN; SELECT * FROM accounts FOR UPDATE")
    with contextlib.ExitStack() as stack:
        for _ in range(0 if is_control else STALLED_LOGIN_COUNT):
            stack.enter_context(socket.create_connection(holder.address)).sendall(struct.pack("!ii", 8, 80877103))
        with contextlib.suppress(asyncio.TimeoutError):
            await connection.execute("UPDATE accounts SET balance = 1", timeout=0.3)
        await asyncio.sleep(LOCK_RELEASE_DELAY_S)
        holder.run_query("ROLLBACK")
        balance = await connection.fetchval("SELECT balance FROM accounts")
    await connection.close()
    if balance:
        raise Fault("a cancelled UPDATE", f"a commit {LOCK_RELEASE_DELAY_S} s after the driver's timeout")


run_case(lambda cluster, is_control: asyncio.run(check_cancellation(cluster, is_control)), settings=SETTINGS)
