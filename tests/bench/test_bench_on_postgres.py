"""Runs `hexad bench` on PostgreSQL, whose behaviour under faults is known, to test the generator and its verifier.

HEXAD_BINARY overrides build/release/hexad.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

HEXAD_BINARY = os.environ.get("HEXAD_BINARY", Path(__file__).parents[2] / "build/release/hexad")
POSTGRES_BIN = max(Path("/usr/lib/postgresql").glob("*/bin"))
OWNER = "postgres" if os.geteuid() == 0 else None


class Postgres:
    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="hexad_bench_"))
        if OWNER:
            shutil.chown(self.root, OWNER)
        self.data_directory = self.root / "data"
        # The bound socket keeps other processes from choosing the port while the server is down.
        self.reservation = socket.socket()
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservation.bind(("127.0.0.1", 0))
        self.port = self.reservation.getsockname()[1]
        self.dsn = f"host=127.0.0.1 port={self.port} user=postgres"

    def run_program(self, *command, check=True):
        subprocess.run(command, user=OWNER, cwd=self.root, check=check, stdout=subprocess.DEVNULL)

    def control_server(self, *arguments, check=True):
        options = f"-p {self.port} -h 127.0.0.1 -k '' -c fsync=off -c ssl=on"
        command = [POSTGRES_BIN / "pg_ctl", "-D", self.data_directory, "-l", "log", "-o", options, *arguments]
        self.run_program(*command, check=check)

    def start_primary(self):
        self.run_program(POSTGRES_BIN / "initdb", "-N", "-A", "trust", "-U", "postgres", "-D", self.data_directory)
        self.run_program(
            *"openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=test".split(),
            *"-keyout data/server.key -out data/server.crt".split(),
        )
        self.control_server("start")

    def start_standby(self, primary):
        self.run_program(POSTGRES_BIN / "pg_basebackup", *"-N -R -c fast -D data -d".split(), primary.dsn)
        self.control_server("start")

    def execute_sql(self, *statements):
        options = [argument for statement in statements for argument in ("-c", statement)]
        subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-d", self.dsn, *options], check=True)

    def query_value(self, query):
        return int(subprocess.check_output(["psql", "-XAt", "-d", self.dsn, "-c", query]))

    def signal_processes(self, signal_number):
        pid = int((self.data_directory / "postmaster.pid").read_text().split()[0])
        os.kill(pid, signal_number)
        for child_pid in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            # A backend whose client has left exits as soon as the postmaster runs.
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(child_pid), signal_number)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.control_server("-m", "immediate", "stop", check=False)
        self.reservation.close()
        shutil.rmtree(self.root)


class BenchRun:
    """Runs until finish_run interrupts it, so that no test depends on how long its faults take."""

    def __init__(self, dsn, *arguments):
        options = "--json --connections 8 --threads 2 --rate 3000 --warmup 0 --duration 120".split()
        options += [] if "--accounts" in arguments else ["--accounts", "1000"]
        command = [HEXAD_BINARY, "bench", "--dsn", dsn, *options, *arguments]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def wait_for_progress(self, required_text=""):
        for line in self.process.stderr:
            if required_text in line and "row changes/s" in line and " 0 row changes/s" not in line:
                return
        pytest.fail("the run ended without the expected progress line")

    def finish_run(self, expected_exit_code=0):
        self.process.send_signal(signal.SIGINT)
        output, errors = self.process.communicate()
        assert self.process.returncode == expected_exit_code, errors
        result = json.loads(output)
        assert result["verified"] == (expected_exit_code == 0)
        return result

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.wait()


@pytest.fixture
def primary():
    with Postgres() as server:
        server.start_primary()
        yield server


@pytest.fixture
def standby(primary):
    with Postgres() as server:
        server.start_standby(primary)
        yield server


def build_failover_dsn(primary, standby):
    return (
        f"host=127.0.0.1,127.0.0.1 port={primary.port},{standby.port} user=postgres "
        "target_session_attrs=read-write connect_timeout=2"
    )


def test_workload_modes_verify(primary):
    for arguments in (
        ["--interactive", "--hot-account", "--fixed-memo", "--idempotency-index"],
        ["--skip-load", "--pipeline-depth", "8", "--live-entries", "100", "--distribution", "uniform"],
        ["--pipeline-depth", "8", "--send-interval", "2000"],
    ):
        with BenchRun(primary.dsn, *arguments) as run:
            run.wait_for_progress()
            result = run.finish_run()
        assert result["acknowledged"] > 0 and result["refused"] == result["unknown"] == 0


def test_batches_and_replica_reads(primary, standby):
    with BenchRun(primary.dsn, "--batch-rows", "5000", "--read-dsn", standby.dsn, "--read-rate", "500") as run:
        run.wait_for_progress()
        result = run.finish_run()
    assert result["batches"]["acknowledged"] > 0 and result["reads"]["acknowledged"] > 0
    assert result["verified_entries"] > 5000


@pytest.mark.parametrize(
    ("statement", "expected_text"),
    [
        ("DELETE FROM entries WHERE transfer_id = (SELECT min(transfer_id) FROM entries)", "was acknowledged"),
        ("UPDATE entries SET memo = 'x' WHERE transfer_id = (SELECT min(transfer_id) FROM entries)", "differs"),
        ("UPDATE accounts SET balance = balance + 1 WHERE id = 7", "account 7 has balance"),
        ("INSERT INTO entries VALUES (1, 999999999, 0, 0, 0, 0, 'x')", "never sent"),
    ],
)
def test_tampering_is_a_violation(primary, statement, expected_text):
    with BenchRun(primary.dsn) as run:
        run.wait_for_progress()
        primary.execute_sql(statement)
        assert expected_text in run.finish_run(expected_exit_code=1)["violation_examples"][0]


def test_large_ledger_is_loaded_in_parallel_and_never_scanned(primary):
    arguments = ["--accounts", "600000", "--idempotency-index", "--verify", "lookup", "--distribution", "uniform"]
    with BenchRun(primary.dsn, *arguments, "--initial-entries", "200001") as run:
        run.wait_for_progress()
        entry_count = 200001 + run.finish_run()["verified_entries"]
    assert primary.query_value("SELECT count(*) FROM accounts") == 600000
    assert primary.query_value("SELECT count(*) FROM entries") == entry_count
    assert primary.query_value("SELECT max(reference_high) FROM entries WHERE transfer_id <= 200001") > 0.999 * 2**62

    primary.control_server("restart")
    primary.execute_sql("SELECT pg_stat_reset()")
    with BenchRun(primary.dsn, *arguments, "--skip-load", "--live-entries", "500") as run:
        run.wait_for_progress()
        assert run.finish_run()["verified_entries"] > 0
    primary.control_server("restart")
    row_count_query = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = '{}'"
    assert primary.query_value(row_count_query.format("entries")) < 100_000
    assert primary.query_value(row_count_query.format("accounts")) < 600_000


def test_skip_load_refuses_tables_that_lack_the_index_or_accounts(primary):
    with BenchRun(primary.dsn) as run:
        run.wait_for_progress()
        run.finish_run()
    for flags, expected_text in (("--idempotency-index", "needs the index"), ("--accounts 20000000", "1000 rows")):
        with BenchRun(primary.dsn, "--skip-load", *flags.split()) as run:
            assert expected_text in run.process.communicate()[1] and run.process.returncode == 1


FIRST_TRANSFER = "transfer_id = (SELECT min(transfer_id) FROM entries WHERE amount <> 0)"


@pytest.mark.parametrize(
    ("statement", "expected_text"),
    [
        (f"DELETE FROM entries WHERE {FIRST_TRANSFER}", "was acknowledged, but 0 of"),
        (f"DELETE FROM entries WHERE {FIRST_TRANSFER} AND leg = 1", "was acknowledged"),
        (f"UPDATE accounts SET balance = balance + amount FROM entries WHERE id = account_id AND {FIRST_TRANSFER}",
         "has balance"),
    ],
    ids=["lost", "torn", "doubled"],
)
def test_lookup_detects_a_damaged_transfer(primary, statement, expected_text):
    with BenchRun(primary.dsn, "--verify", "lookup", "--accounts", "20480", "--initial-entries", "5000") as run:
        run.wait_for_progress()
        primary.execute_sql(statement)
        assert expected_text in run.finish_run(expected_exit_code=1)["violation_examples"][0]


@pytest.mark.parametrize("mode", ["--interactive", "--pipeline-depth=4"])
def test_errors_are_classified(primary, mode):
    with BenchRun(primary.dsn, mode, "--live-entries", "500") as run:
        run.wait_for_progress()
        primary.execute_sql(
            """CREATE FUNCTION inject_error() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                 IF random() < 0.02 THEN RAISE 'injected' USING ERRCODE = TG_ARGV[0]; END IF; RETURN NULL; END $$""",
            "CREATE TRIGGER at_statement AFTER UPDATE ON accounts EXECUTE FUNCTION inject_error('40001')",
            """CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT OR DELETE ON entries INITIALLY DEFERRED
               FOR EACH ROW EXECUTE FUNCTION inject_error('08007')""",
        )
        run.wait_for_progress("08007")
        run.wait_for_progress("40001")
        result = run.finish_run()
    assert result["refused"] >= result["errors"]["40001"] > 0
    assert result["unknown"] == result["errors"]["08007"] > 0
    assert result["unknown_committed"] == 0


@pytest.mark.parametrize("mode", ["scan", "lookup"])
def test_crash_and_restart(primary, mode):
    with BenchRun(primary.dsn, "--verify", mode, "--pipeline-depth", "4", "--live-entries", "500") as run:
        run.wait_for_progress()
        primary.control_server("-m", "immediate", "restart")
        primary.execute_sql("SELECT 1")
        run.wait_for_progress()
        run.wait_for_progress()
        assert run.finish_run()["lost_connections"] >= 8


def test_failover_from_a_frozen_primary(primary, standby):
    primary.execute_sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    with BenchRun(build_failover_dsn(primary, standby), "--stall-timeout", "2") as run:
        run.wait_for_progress()
        primary.signal_processes(signal.SIGSTOP)
        try:
            standby.control_server("promote")
            while " 0 row changes/s" not in run.process.stderr.readline():
                pass
            run.wait_for_progress()
            result = run.finish_run()
        finally:
            primary.signal_processes(signal.SIGCONT)
    assert result["unknown"] > 0 and result["longest_pause_ms"] >= 2000


def test_commits_lost_in_an_asynchronous_failover_are_violations(primary, standby):
    with BenchRun(build_failover_dsn(primary, standby), "--read-dsn", standby.dsn, "--read-rate", "1") as run:
        run.wait_for_progress()
        standby.control_server("promote")
        primary.execute_sql("SELECT pg_sleep(1)")
        primary.control_server("-m", "immediate", "stop")
        assert "was acknowledged" in run.finish_run(expected_exit_code=1)["violation_examples"][0]
