"""A PostgreSQL connection with a client-side timeout, since a paused server never answers."""

import select
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

import psycopg
from psycopg import pq

Row = list[str]

_COPY_MESSAGE_SIZE = 50000


class Reply(NamedTuple):
    results: list[list[Row]]  # The rows of each statement that succeeded.
    row_counts: list[int | None]  # From the command tags of the same statements.
    sqlstate: str = ""
    message: str = ""  # Empty if all statements succeeded.
    is_connection_lost: bool = False


class Call(NamedTuple):
    """An execution of a prepared statement."""

    statement: str
    parameters: tuple[int | str, ...] = ()


def decode_rows(result: pq.abc.PGresult) -> list[Row]:
    return [
        [(result.get_value(row, column) or b"").decode(errors="replace") for column in range(result.nfields)]
        for row in range(result.ntuples)
    ]


class Connection:
    """Raises ConnectionError if it cannot connect. After that, failures are reported in a Reply.

    A timeout or a fatal error closes the connection.
    """

    def __init__(self, server: str, dsn: str, timeout: float) -> None:
        self.server = server
        self._timeout = timeout
        self._deadline = 0.0
        self._prepared_names: dict[str, bytes] = {}  # By statement.
        self._connection = pq.PGconn.connect(dsn.encode())
        reply = self.execute("SELECT pg_is_in_recovery()")
        if reply.message:
            self.close()
            raise ConnectionError(f"{server}: {reply.message}")
        self.is_writer = reply.results == [[["f"]]]

    def close(self) -> None:
        self._connection.finish()

    def is_open(self) -> bool:
        return bool(self._connection.status == pq.ConnStatus.OK)

    def roll_back(self) -> None:
        """Leaves the connection idle or closed."""
        is_in_transaction = self.is_open() and self._connection.transaction_status != pq.TransactionStatus.IDLE
        if is_in_transaction and self.execute("ROLLBACK").message:
            self.close()

    def execute(self, statements: str, copy_data: bytes = b"") -> Reply:
        """Sends `statements` as one simple query, and `copy_data` if that has a COPY FROM STDIN."""
        return self._exchange(lambda: self._connection.send_query(statements.encode()), copy_data=copy_data)

    def prepare(self, statement: str) -> Reply:
        if statement in self._prepared_names:
            return Reply([], [])
        name = f"s{len(self._prepared_names)}".encode()
        reply = self._exchange(lambda: self._connection.send_prepare(name, statement.encode()))
        if not reply.message:
            self._prepared_names[statement] = name
        return reply

    def execute_pipeline(self, transactions: list[list[Call]]) -> Iterator[Reply]:
        """Sends all `transactions` at once, each followed by a Sync, and yields their replies as they arrive."""

        def send_pipeline() -> None:
            self._connection.enter_pipeline_mode()
            for calls in transactions:
                for statement, parameters in calls:
                    values = [str(parameter).encode() for parameter in parameters]
                    self._connection.send_query_prepared(self._prepared_names[statement], values)
                self._connection.pipeline_sync()

        for index in range(len(transactions)):
            reply = self._exchange(None if index else send_pipeline, is_pipelined=True)
            if index == len(transactions) - 1 and self.is_open():
                self._connection.exit_pipeline_mode()
            yield reply

    def _exchange(self, send: Callable[[], None] | None, is_pipelined: bool = False, copy_data: bytes = b"") -> Reply:
        """Calls `send`, and receives the results up to the next ReadyForQuery."""
        self._deadline = time.monotonic() + self._timeout
        reply = Reply([], [])
        try:
            self._connection.nonblocking = 1
            if send:
                send()
                self._flush_output()
            while result := self._receive_result(is_pipelined):
                if result.status == pq.ExecStatus.COPY_IN:
                    self._send_copy_data(copy_data)
                elif result.status == pq.ExecStatus.FATAL_ERROR:
                    reply = reply._replace(
                        sqlstate=(result.error_field(pq.DiagnosticField.SQLSTATE) or b"").decode(),
                        message=result.error_message.decode(errors="replace").strip(),
                    )
                    if result.error_field(pq.DiagnosticField.SEVERITY) != b"ERROR":
                        raise ConnectionError(reply.message)
                elif result.status != pq.ExecStatus.PIPELINE_ABORTED:
                    reply.results.append(decode_rows(result))
                    reply.row_counts.append(result.command_tuples)
            return reply
        except (psycopg.OperationalError, ConnectionError, TimeoutError) as error:
            self.close()
            return reply._replace(message=reply.message or repr(error), is_connection_lost=True)

    def _send_copy_data(self, data: bytes) -> None:
        for offset in range(0, len(data), _COPY_MESSAGE_SIZE):
            self._connection.put_copy_data(data[offset:offset + _COPY_MESSAGE_SIZE])
            self._flush_output()
        self._connection.put_copy_end()
        self._flush_output()

    def _flush_output(self) -> None:
        while self._connection.flush():
            self._wait_for_socket(select.POLLIN | select.POLLOUT)

    def _receive_result(self, is_pipelined: bool) -> pq.abc.PGresult | None:
        """Returns None at ReadyForQuery. In a pipeline, libpq also returns a null result after each statement."""
        while True:
            while self._connection.is_busy():
                self._wait_for_socket(select.POLLIN)
            result = self._connection.get_result()
            if result or not is_pipelined:
                return None if result and result.status == pq.ExecStatus.PIPELINE_SYNC else result
            if not self.is_open() or time.monotonic() > self._deadline:
                raise ConnectionError("the pipeline ended without ReadyForQuery")

    def _wait_for_socket(self, events: int) -> None:
        poller = select.poll()
        poller.register(self._connection.socket, events)
        if not poller.poll(max(0.0, self._deadline - time.monotonic()) * 1000):
            raise TimeoutError(f"no reply within {self._timeout} s")
        self._connection.consume_input()
