"""The recording clients. They need only a connection string for each server, and for each port of any proxies."""

import functools
import itertools
import os
import random
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import closing
from typing import NamedTuple, TypeVar

from . import bulk, constraints, pipelines, schema_changes, statements
from .connection import Connection
from .history import BULK_STREAM, STREAM_COUNT, Outcome, Transaction
from .recorder import CommitToken, Recorder, WriteStyle

Result = TypeVar("Result")
Operation = Callable[[Connection, random.Random], None]

_READ_ONLY_TRANSACTION = "25006"
_WRITE_STYLE_WEIGHTS = {
    WriteStyle.ONE_MESSAGE: 12,
    WriteStyle.INTERACTIVE: 3,
    WriteStyle.REPEATABLE_READ: 1,
    WriteStyle.SAVEPOINT: 1,
    WriteStyle.ROLLBACK: 1,
}


class CheckAborted(Exception):
    """The cluster did not reach a state that the run needs in order to continue."""


def wait_until(get_result: Callable[[], Result | None], timeout: float, description: str) -> Result:
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise CheckAborted(f"timed out after {timeout:.0f} s waiting until {description}")
        time.sleep(0.1)
    return result


class ProxyDsns(NamedTuple):
    writer: str
    replicas: str


class Workload:
    """With `proxies`, every write goes through one of them, and readers use them beside the servers."""

    def __init__(self, dsns: dict[str, str], seed: int, time_scale: float, max_bulk_row_count: int,
                 proxies: dict[str, ProxyDsns] | None = None) -> None:
        self.recorder = Recorder()
        self._dsns = dsns
        self._proxy_dsns = {name: proxy.writer for name, proxy in (proxies or {}).items()}
        self._read_port_dsns = {f"{name}/read": proxy.replicas for name, proxy in (proxies or {}).items()}
        self._all_dsns = dsns | self._proxy_dsns | self._read_port_dsns
        self._session_numbers = itertools.count()
        self._observed_writer_name = next(iter(dsns))
        self._random = random.Random(f"workload/{seed}")
        self._time_scale = time_scale
        self._max_bulk_row_count = max_bulk_row_count
        self._final_timeout = 120 * time_scale
        self._stop_event = threading.Event()
        self._threads: list[threading.Thread] = []
        # Every libpq call releases the GIL. Passing it between cores would cost three quarters of the clients' rate.
        self._client_core = random.choice(sorted(os.sched_getaffinity(0)))

    def create_tables(self) -> None:
        """Returns once every server shows the tables."""

        def execute_on(server: str | None, message: str) -> list[list[list[str]]] | None:
            connection = self._connect(server, self._final_timeout)
            if not connection:
                return None
            with closing(connection):
                reply = connection.execute(message)
            return None if reply.message else reply.results

        schema = f"{statements.format_schema()}; {constraints.SCHEMA}; {schema_changes.SCHEMA}"
        results = wait_until(
            lambda: execute_on(None, f"BEGIN; {schema}; COMMIT; SELECT hexad_last_commit_lsn()"),
            self._final_timeout,
            "the tables are created",
        )
        for server in self._dsns:
            wait_until(
                functools.partial(execute_on, server, f"SELECT hexad_wait_for_lsn({results[-1][0][0]})"),
                self._final_timeout,
                f"{server} shows the tables",
            )

    def start_clients(self) -> None:
        """Clients with long think times stay connected to a paused writer, and send to it after it is deposed."""
        self._start_client(None, self._write_probe, max_think_time=0.05, timeout=1)
        for max_think_time in [0.04] * 8 + [4.0] * 2:
            self._start_client(None, self._write_transaction, max_think_time, timeout=10)
        for max_think_time in [0.06] * 4 + [4.0]:
            self._start_client(None, self._write_pipeline, max_think_time, timeout=10)
        for _ in range(2):
            self._start_client(None, self._write_bulk, max_think_time=2, timeout=10)
        self._start_client(None, self._build_index, max_think_time=4, timeout=10)
        for _ in range(2):
            self._start_client(None, self._insert_duplicate, max_think_time=0.02, timeout=10)
        for server in self._dsns:
            for max_think_time in (0.03, 4, 6, 8):
                self._start_client(server, self._read_heads, max_think_time, timeout=15)
            self._start_client(server, self._read_snapshot, max_think_time=0.1, timeout=15)
            self._start_client(server, self._read_bulk_table, max_think_time=4, timeout=15)
        for server in self._proxy_dsns | self._read_port_dsns:
            for max_think_time in (0.1, 6):
                self._start_client(server, self._read_heads, max_think_time, timeout=15)
        for server in self._read_port_dsns:
            self._start_client(server, self._read_snapshot, max_think_time=0.1, timeout=15)
        for server in self._dsns if self._proxy_dsns else []:
            self._start_client(server, self._observe_role, max_think_time=0.1, timeout=1)
        for max_think_time in (0.06, 0.06, 4.0):
            self._start_client(None, self._write_with_deferred_locks, max_think_time, timeout=10)
        constraint_writer = constraints.ConstraintWriter(self.recorder)
        for max_think_time in (0.03, 0.03, 0.03, 4.0):
            self._start_client(None, constraint_writer.run_transaction, max_think_time, timeout=10)
        self._start_client(None, functools.partial(constraints.rebuild_index, self.recorder), 3, timeout=10)
        for server in self._dsns:
            self._start_client(server, self._read_constraint_tables, max_think_time=4, timeout=15)
        self._start_client(None, self._change_schema, max_think_time=2, timeout=10)
        increment_counter = functools.partial(schema_changes.increment_counter, self.recorder)
        for _ in range(2):
            self._start_client(None, increment_counter, max_think_time=0.1, timeout=10)
        for server in self._dsns:
            self._start_client(server, self._read_summary, max_think_time=0.4, timeout=15)
        for target in (None, list(self._dsns)[-1]):
            self._start_client(target, self._read_long_snapshot, max_think_time=15, timeout=15)

    def get_writer_name(self) -> str:
        """Returns the server that was last seen to be the writer. A proxy's session does not reveal its server."""
        transaction = self.recorder.last_acknowledged
        return transaction.server if transaction and not self._proxy_dsns else self._observed_writer_name

    def stop_clients(self) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def commit_transaction(self) -> CommitToken:
        """Appends to every stream but BULK_STREAM, and retries with a new transaction until one is acknowledged."""

        def try_commit() -> CommitToken | None:
            connection = self._connect(None, self._final_timeout)
            if not connection:
                return None
            with closing(connection):
                transaction = self.recorder.run_transaction(
                    connection, WriteStyle.ONE_MESSAGE, list(range(BULK_STREAM)), 1
                )
                is_acknowledged = transaction.outcome == Outcome.ACKNOWLEDGED
                return self.recorder.fetch_token(connection, transaction) if is_acknowledged else None

        return wait_until(try_commit, self._final_timeout, "a writer acknowledges a commit")

    def read_final_states(self) -> None:
        """Reads all data on every server, and last on the writer. The clients must have stopped."""

        def try_read(server: str | None) -> bool:
            connection = self._connect(server, self._final_timeout)
            if not connection:
                return False
            with closing(connection):
                is_read = self.recorder.read_final_state(connection, token)
                is_read = is_read and bulk.read_table(self.recorder, connection, hold_duration=0)
                is_read = is_read and constraints.read_tables(self.recorder, connection)
                return is_read and schema_changes.read_summary(self.recorder, connection)

        token = self.commit_transaction()
        for server in [*self._dsns, None]:
            wait_until(functools.partial(try_read, server), self._final_timeout, f"{server or 'the writer'} is read")

    def connect_to_writer(self) -> Connection:
        return wait_until(lambda: self._connect(None, self._final_timeout), self._final_timeout, "there is a writer")

    def _connect(self, server: str | None, timeout: float) -> Connection | None:
        """If `server` is None, connects to any server that claims to be the writer, trying the last known one first."""
        writer_names = list(self._proxy_dsns or self._dsns)
        candidates = [server] if server else random.sample(writer_names, len(writer_names))
        if not server and self.recorder.last_acknowledged and random.random() < 0.5:
            candidates.insert(0, self.recorder.last_acknowledged.server)
        for candidate in candidates:
            # Through a read port, only one session's reads are ordered.
            name = f"{candidate}/{next(self._session_numbers)}" if candidate in self._read_port_dsns else candidate
            try:
                connection = Connection(
                    name,
                    f"{self._all_dsns[candidate]} target_session_attrs=any "
                    f"connect_timeout={round(2 * self._time_scale)}",
                    timeout,
                )
            except ConnectionError:
                continue
            if connection.is_writer or (server and server not in self._proxy_dsns):
                return connection
            connection.close()
        return None

    def _start_client(self, server: str | None, operation: Operation, max_think_time: float, timeout: float) -> None:
        generator = random.Random(self._random.random())

        def run_client() -> None:
            try:
                os.sched_setaffinity(0, {self._client_core})  # Of this thread only.
                while not self._stop_event.wait(0.1):
                    if connection := self._connect(server, timeout * self._time_scale):
                        with closing(connection):
                            while connection.is_open() and not self._stop_event.wait(
                                generator.uniform(0, max_think_time * self._time_scale)
                            ):
                                operation(connection, generator)
            except Exception:
                self.recorder.record_violation("check", "client_failed", traceback.format_exc())

        self._threads.append(threading.Thread(target=run_client, daemon=True))
        self._threads[-1].start()

    def _observe_role(self, connection: Connection, generator: random.Random) -> None:
        if connection.execute("SELECT pg_is_in_recovery()").results == [[["f"]]]:
            self._observed_writer_name = connection.server

    def _write_probe(self, connection: Connection, generator: random.Random) -> None:
        """Waits for no row lock, so it measures availability."""
        if self.recorder.run_transaction(connection, WriteStyle.AUTOCOMMIT, [], 2).outcome != Outcome.ACKNOWLEDGED:
            connection.close()

    def _write_transaction(self, connection: Connection, generator: random.Random) -> None:
        [style] = generator.choices(list(_WRITE_STYLE_WEIGHTS), list(_WRITE_STYLE_WEIGHTS.values()))
        streams = sorted(generator.sample(range(BULK_STREAM), generator.choice([1, 1, 2, 3])))
        row_count = generator.randint(100, 1000) if generator.random() < 0.003 else generator.randint(1, 4)
        transaction = self.recorder.run_transaction(connection, style, streams, row_count)
        self._follow_write(connection, transaction, generator)

    def _write_pipeline(self, connection: Connection, generator: random.Random) -> None:
        if transaction := pipelines.run_pipeline(self.recorder, connection, generator):
            self._follow_write(connection, transaction, generator)

    def _write_with_deferred_locks(self, connection: Connection, generator: random.Random) -> None:
        if transaction := pipelines.run_with_deferred_locks(self.recorder, connection, generator):
            self._follow_write(connection, transaction, generator)

    def _write_bulk(self, connection: Connection, generator: random.Random) -> None:
        transaction = bulk.replace_table(self.recorder, connection, generator, self._max_bulk_row_count)
        self._follow_write(connection, transaction, generator, disconnect_probability=0.5)

    def _build_index(self, connection: Connection, generator: random.Random) -> None:
        transaction = self.recorder.run_transaction(connection, WriteStyle.INDEX_BUILD, [], 1)
        self._follow_write(connection, transaction, generator, disconnect_probability=0.5)

    def _change_schema(self, connection: Connection, generator: random.Random) -> None:
        transaction = schema_changes.change_schema(self.recorder, connection, generator)
        self._follow_write(connection, transaction, generator, disconnect_probability=0.5)

    def _insert_duplicate(self, connection: Connection, generator: random.Random) -> None:
        reply = self.recorder.insert_duplicate(connection, self.recorder.last_started_id)
        if reply.sqlstate == _READ_ONLY_TRANSACTION:
            connection.close()

    def _follow_write(
        self,
        connection: Connection,
        transaction: Transaction,
        generator: random.Random,
        disconnect_probability: float = 0.05,
    ) -> None:
        """Sometimes fetches the LSN of `transaction`, the last on `connection`, or disconnects if it failed."""
        if transaction.outcome == Outcome.ACKNOWLEDGED:
            if generator.random() < 0.3:
                self.recorder.fetch_token(connection, transaction)
        elif transaction.sqlstate not in ("", "40001") and generator.random() < disconnect_probability:
            connection.close()  # Most clients persist with a server that refuses, in case it later accepts wrongly.

    def _read_bulk_table(self, connection: Connection, generator: random.Random) -> None:
        bulk.read_table(self.recorder, connection, generator.choice([0, generator.uniform(0, 2)]))

    def _read_constraint_tables(self, connection: Connection, generator: random.Random) -> None:
        constraints.read_tables(self.recorder, connection)

    def _read_summary(self, connection: Connection, generator: random.Random) -> None:
        schema_changes.read_summary(self.recorder, connection)

    def _read_long_snapshot(self, connection: Connection, generator: random.Random) -> None:
        self.recorder.read_long_snapshot(connection, lambda: self._stop_event.wait(generator.uniform(5, 30)))

    def _read_heads(self, connection: Connection, generator: random.Random) -> None:
        self.recorder.read_heads(connection)
        if not connection.is_writer and generator.random() < 0.01:
            connection.close()  # A new connection learns of a promotion.

    def _read_snapshot(self, connection: Connection, generator: random.Random) -> None:
        if generator.random() < 0.5:
            self.recorder.read_heads(connection, self.recorder.last_token)
        else:
            hold_duration = generator.uniform(0, 5 if generator.random() < 0.03 else 0.05)
            self.recorder.read_snapshot(connection, generator.randrange(STREAM_COUNT), hold_duration)
