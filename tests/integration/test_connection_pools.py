"""Connection pools: in a driver, and PgBouncer in transaction mode."""

import asyncio
import contextlib
import os
import re
import subprocess
from pathlib import Path

import asyncpg
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from harness import wait_until
from harness.postgres import reserve_port
from sql_client import SqlClient, create_reference_database

# What asyncpg, Npgsql, and pools that are configured with the equivalent of DISCARD ALL send between users.
RESET_QUERIES = [
    "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL",
    "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all();"
    " DISCARD SEQUENCES; DISCARD TEMP",
    "CLOSE ALL", "UNLISTEN *", "UNLISTEN channel", "SET SESSION AUTHORIZATION DEFAULT", "RESET SESSION AUTHORIZATION",
    "RESET ROLE", "SET ROLE NONE", "DEALLOCATE ALL", "DISCARD ALL",
]


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as new_connection:
        new_connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k int)")
        yield new_connection


def run_with_asyncpg_pool(cluster, use_pool):
    parameters = conninfo_to_dict(cluster.get_writer_dsn())
    options = {name: parameters[name] for name in ("host", "port", "user", "password")}

    async def run_in_pool():
        async with asyncpg.create_pool(database="hexad", ssl="require", min_size=1, max_size=1, **options) as pool:
            return await use_pool(pool)

    return asyncio.run(run_in_pool())


def test_asyncpg_pool_inserts_once(cluster, route, connection):
    assert run_with_asyncpg_pool(cluster, lambda pool: pool.execute("INSERT INTO t VALUES ($1)", 1)) == "INSERT 0 1"
    assert connection.execute("SELECT k FROM t").fetchall() == [(1,)]


def test_documented_query_finds_the_writer_for_every_user(cluster):
    manual = (Path(__file__).parents[2] / "docs/clients.md").read_text()
    query = re.search(r"keep the connection on which `(.*?)`", manual)[1]
    password = cluster.run_command("user", "create", "reader", "--read-only").stdout.strip()
    writer = cluster.wait_for_writer()

    async def run_query(server, credentials):
        parameters = conninfo_to_dict(cluster.get_server_dsn(server)) | credentials
        options = {name: parameters[name] for name in ("host", "port", "user", "password")}
        try:
            client = await asyncpg.connect(database="hexad", ssl="require", **options)
        except (asyncpg.InvalidPasswordError, asyncpg.CannotConnectNowError):
            return None
        try:
            return await client.fetch(query)
        finally:
            await client.close()

    for credentials in ({}, {"user": "reader", "password": password}):
        for server in cluster.list_names("server"):
            rows = wait_until(lambda: asyncio.run(run_query(server, credentials)), f"{server} accepts the login")
            assert (rows[0][0] in (False, "off")) == (server == writer)


def test_asyncpg_prepares_again_after_a_schema_change(cluster, route, connection):
    async def read_recreated_tables(pool):
        rows = []
        for columns in ("k int DEFAULT 1", "k int DEFAULT 1, v text DEFAULT 'a'", "k text DEFAULT 'b', v int"):
            connection.execute(f"DROP TABLE t; CREATE TABLE t ({columns}); INSERT INTO t DEFAULT VALUES")
            rows.append(tuple(await pool.fetchrow("SELECT * FROM t")))
        return rows

    assert run_with_asyncpg_pool(cluster, read_recreated_tables) == [(1,), (1, "a"), ("b", None)]


def test_reset_queries_match_postgres(cluster, postgres):
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        for query in RESET_QUERIES:
            assert hexad.execute_query(query) == reference.execute_query(query), query


def format_pgbouncer_database(name, dsn):
    parameters = conninfo_to_dict(dsn)
    settings = " ".join(f"{key}={parameters[key]}" for key in ("host", "port", "user", "password", "dbname"))
    return f"{name} = {settings}"


@contextlib.contextmanager
def run_pgbouncer(directory, dsns_by_name):
    """Yields a DSN without a database. Each transaction gets the server connection that has been idle the longest."""
    databases = "\n".join(format_pgbouncer_database(*entry) for entry in dsns_by_name.items())
    with reserve_port() as port:
        (directory / "pgbouncer.ini").write_text(
            f"[databases]\n{databases}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\n"
            "unix_socket_dir =\nauth_type = any\npool_mode = transaction\nserver_round_robin = 1\n"
            "server_tls_sslmode = require\n"
        )
        user_arguments = ["--user", "postgres"] if os.geteuid() == 0 else []
        process = subprocess.Popen(["/usr/sbin/pgbouncer", "--quiet", *user_arguments, directory / "pgbouncer.ini"])
        dsn = f"host=127.0.0.1 port={port} user=anyone"
        try:
            wait_until(lambda: psycopg.pq.PGconn.ping(dsn.encode()) != psycopg.pq.Ping.NO_RESPONSE, "PgBouncer")
            yield dsn
        finally:
            process.kill()
            process.wait()


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_write_is_read_on_a_replica_behind_pgbouncer(cluster, connection, tmp_path, isolation):
    writer_name = cluster.wait_for_writer()
    replica_name = next(name for name in cluster.list_names("server") if name != writer_name)
    dsns = {"writer": cluster.get_server_dsn(writer_name), "replica": cluster.get_server_dsn(replica_name)}
    with run_pgbouncer(tmp_path, dsns) as dsn, contextlib.ExitStack() as stack:
        writer, other, reader = (stack.enter_context(SqlClient(f"{dsn} dbname={name}"))
                                 for name in ("writer", "writer", "replica"))
        # Two open transactions put two server connections into the pool.
        for command in ("BEGIN", "COMMIT"):
            for client in (writer, other):
                client.execute_checked(command)
        previous_lsn = 0
        for key in range(50):
            [(commit_pid,)] = writer.execute_checked(f"INSERT INTO t VALUES ({key}) RETURNING pg_backend_pid()")
            [(pid, lsn)] = writer.execute_checked("SELECT pg_backend_pid(), hexad_last_commit_lsn()")
            assert pid != commit_pid and int(lsn) > previous_lsn
            previous_lsn = int(lsn)
            reader.execute_checked(f"BEGIN ISOLATION LEVEL {isolation}; SELECT hexad_wait_for_lsn({lsn})")
            assert reader.execute_checked("SELECT max(k) FROM t") == [(str(key),)]
            reader.execute_checked("COMMIT")
