"""Clients whose input has filled the socket buffers while their statement waits for a lock."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness import DEFAULT_TIMEOUT_S, wait_until

pytestmark = pytest.mark.usefixtures("route")

ROW_COUNT = 20_000
# The server probes such a client twice a second.
BLOCKED_DURATION_S = 2
# Each script has the arguments DSN and path, and loads that file into table t.
PYTHON_CLIENTS = {
    "psycopg": """
import psycopg, sys
with psycopg.connect(sys.argv[1]) as connection, connection.cursor().copy("COPY t FROM STDIN") as copy:
    connection.pgconn.nonblocking = 0
    for line in open(sys.argv[2]):
        copy.write(line)
""",
    "psycopg_pipeline": """
import psycopg, sys
with psycopg.connect(sys.argv[1]) as connection:
    connection.cursor().executemany("INSERT INTO t VALUES (%s, %s)", map(str.split, open(sys.argv[2])))
""",
    "psycopg2": """
import psycopg2, sys
with psycopg2.connect(sys.argv[1]) as connection:
    connection.cursor().copy_from(open(sys.argv[2]), "t")
""",
    "asyncpg": """
import asyncio, asyncpg, psycopg, sys
async def copy_file():
    parameters = psycopg.conninfo.conninfo_to_dict(sys.argv[1])
    options = {name: parameters[name] for name in ("host", "port", "user", "password")}
    connection = await asyncpg.connect(database="hexad", ssl="require", **options)
    await connection.copy_to_table("t", source=sys.argv[2])
asyncio.run(copy_file())
""",
}


def build_command(driver, dsn, path):
    if driver == "psql":
        return ["psql", "--no-psqlrc", dsn, "--command", f"\\copy t FROM '{path}'"]
    if driver == "jdbc":
        parameters = conninfo_to_dict(dsn)
        url = f"jdbc:postgresql://{parameters['host']}:{parameters['port']}/hexad"
        return ["java", "-cp", "/usr/share/java/postgresql.jar", Path(__file__).with_name("JdbcCopyClient.java"), url,
                parameters["user"], parameters["password"], path]
    return [sys.executable, "-c", PYTHON_CLIENTS[driver], dsn, path]


def list_waiting_sessions(observer):
    return observer.execute("SELECT pid FROM pg_stat_activity WHERE blocking_pid IS NOT NULL").fetchall()


@contextlib.contextmanager
def run_blocked_client(cluster, driver, directory):
    """Yields the client's process, an idle connection, and the connection whose transaction blocks the client."""
    path = directory / "rows"
    path.write_text("".join(f"{key}\t{'x' * 1000}\n" for key in range(ROW_COUNT)))
    with cluster.open_connection() as observer, cluster.open_connection() as blocker:
        observer.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, note text)")
        blocker.execute("BEGIN; INSERT INTO t VALUES (1, '')")
        dsn = make_conninfo(cluster.get_writer_dsn(), tcp_user_timeout=0)
        process = subprocess.Popen(build_command(driver, dsn, path))
        try:
            wait_until(lambda: list_waiting_sessions(observer), "the client's lock wait")
            time.sleep(BLOCKED_DURATION_S)
            yield process, observer, blocker
        finally:
            process.kill()
            process.wait()


@pytest.mark.parametrize("driver", [*PYTHON_CLIENTS, "psql", "jdbc"])
def test_a_live_client_completes_its_load(cluster, tmp_path, driver):
    with run_blocked_client(cluster, driver, tmp_path) as (process, observer, blocker):
        blocker.execute("ROLLBACK")
        assert process.wait(DEFAULT_TIMEOUT_S) == 0
        assert observer.execute("SELECT count(*) FROM t").fetchone() == (ROW_COUNT,)


@pytest.mark.parametrize("driver", ["psycopg_pipeline", "psql"])
def test_a_killed_client_is_rolled_back(cluster, tmp_path, driver):
    with run_blocked_client(cluster, driver, tmp_path) as (process, observer, blocker):
        process.kill()
        wait_until(lambda: not list_waiting_sessions(observer), "the end of the killed client's session")
        blocker.execute("ROLLBACK")
        assert observer.execute("INSERT INTO t VALUES (0, ''), (1, '')").rowcount == 2
