"""The tools never change what is not theirs, and the connection string follows a failover."""

import contextlib
import re
import shutil
import subprocess
import sys
import time

import psycopg
import pytest

from harness import REPOSITORY, run_hexad, wait_until

BENCH_FLAGS = ("--accounts=1000", "--connections=2", "--threads=1", "--warmup=0", "--duration=1")
ACCOUNTS = "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, holder text NOT NULL)"
ENTRIES = """CREATE TABLE entries (account_id bigint, transfer_id bigint, leg int, amount bigint,
    reference_high bigint, reference_low bigint, memo text)"""


def run_ledger_script(dsn):
    command = [sys.executable, REPOSITORY / "bench/ledger.py", dsn, "--accounts=1000", "--clients=2", "--duration=1"]
    return subprocess.run(command, capture_output=True, text=True, timeout=600)


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as new_connection:
        new_connection.execute("DROP TABLE IF EXISTS accounts; DROP TABLE IF EXISTS entries")
        yield new_connection


@pytest.mark.parametrize("table, statements", [
    ("accounts", "CREATE TABLE accounts (id int, owner text); INSERT INTO accounts VALUES (1, 'Ada')"),
    ("accounts", f"{ACCOUNTS}; INSERT INTO accounts VALUES (1, 5, '{'0a' * 32}')"),
    ("accounts", f"{ACCOUNTS}; {ENTRIES}; INSERT INTO accounts VALUES (1, 5, 'Ada')"),
    ("entries", "CREATE TABLE entries (id int); INSERT INTO entries VALUES (1)"),
], ids=["other columns", "same columns", "other rows", "entries only"])
def test_benchmarks_refuse_tables_of_the_user(cluster, connection, table, statements):
    connection.execute(statements)
    expected_rows = connection.execute(f"SELECT * FROM {table}").fetchall()
    results = [run_hexad("bench", "--dsn", cluster.dsn, *BENCH_FLAGS, *flags, check=False)
               for flags in ([], ["--skip-load"])]
    for result in (*results, run_ledger_script(cluster.dsn)):
        assert result.returncode != 0 and f"the table {table} was not created by this benchmark" in result.stderr
    assert connection.execute(f"SELECT * FROM {table}").fetchall() == expected_rows


def test_benchmarks_replace_the_tables_of_each_other(cluster, connection):
    run_hexad("bench", "--dsn", cluster.dsn, *BENCH_FLAGS)
    result = run_ledger_script(cluster.dsn)
    assert result.returncode == 0, result.stderr
    run_hexad("bench", "--dsn", cluster.dsn, *BENCH_FLAGS)


def test_copy_of_directory_never_reaches_the_original(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.open_connection().execute("CREATE TABLE kept (id int)")
    cluster.pause_processes("all")
    copy = shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.resume_processes("all")
    try:
        run_hexad("local", "down", "--dir", copy)
        for command in ("local up", "local dsn", "local wipe all", "local start all", "status", "user create guest"):
            result = run_hexad(*command.split(), "--dir", copy, check=False)
            assert result.returncode == 1 and f"{cluster.directory} is running" in result.stderr, command
        cluster.wait_until_healthy()
        assert "guest" not in cluster.run_command("user", "list").stdout

        cluster.bring_down()
        run_hexad("local", "up", "--dir", copy)
        assert f"{copy} is running" in cluster.run_command("local", "dsn", check=False).stderr
        # A renamed directory still owns its processes.
        copy = copy.rename(tmp_path / "renamed")
        with psycopg.connect(run_hexad("local", "dsn", "--dir", copy).stdout, connect_timeout=60) as connection:
            assert connection.execute("SELECT count(*) FROM kept").fetchone() == (0,)
    finally:
        run_hexad("local", "down", "--dir", copy)
        shutil.rmtree(copy)


def test_client_leaves_a_silent_host(create_cluster):
    cluster = create_cluster(netns=True)
    dsn = cluster.dsn
    sending_connection, waiting_connection = (cluster.open_connection() for _ in range(2))
    waiting_connection.pgconn.send_query(b"SELECT pg_sleep(3600)")
    wait_until(lambda: "pg_sleep(3600)" in str(sending_connection.execute("SELECT * FROM pg_stat_activity").fetchall()),
               "the statement runs")
    namespace = subprocess.check_output(["ip", "netns", "identify", str(cluster.get_pid("server-a1"))], text=True)
    rules = "add table ip silence; add chain ip silence input { type filter hook input priority 0; policy drop; }; " \
            "add chain ip silence output { type filter hook output priority 0; policy drop; }"
    subprocess.run(["ip", "netns", "exec", namespace.strip(), "nft", rules], check=True)

    start_time = time.monotonic()
    with pytest.raises(psycopg.OperationalError, match="timed out"):
        sending_connection.execute("SELECT 1")
    with pytest.raises(psycopg.OperationalError, match="timed out"):
        wait_until(waiting_connection.pgconn.consume_input, "the keepalive probes fail")
    assert time.monotonic() - start_time < 30

    example = {"psycopg": psycopg, "contextlib": contextlib}
    exec(re.search(r"```python\n(def connect_to_writer.*?)```", (REPOSITORY / "docs/clients.md").read_text(), re.S)[1],
         example)
    cluster.wait_for_writer(excluded_name="server-a1")
    with example["connect_to_writer"](dsn) as connection:
        assert connection.execute("SHOW transaction_read_only").fetchone() == ("off",)
