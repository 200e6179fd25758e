"""A PostgreSQL connection with a client-side timeout, since a paused server never answers."""

import select
import time
from typing import NamedTuple

import psycopg
from psycopg import pq

Row = list[str]


class Reply(NamedTuple):
    results: list[list[Row]]  # The rows of each statement that succeeded.
    sqlstate: str = ""
    message: str = ""  # Empty if all statements succeeded.
    is_connection_lost: bool = False


class Connection:
    """Raises ConnectionError if it cannot connect. After that, failures are reported in a Reply."""

    def __init__(self, server: str, dsn: str, timeout: float) -> None:
        self.server = server
        self._timeout = timeout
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

    def is_in_transaction(self) -> bool:
        return self.is_open() and self._connection.transaction_status != pq.TransactionStatus.IDLE

    def execute(self, statements: str) -> Reply:
        """Sends `statements` as one simple query. Closes the connection on a timeout or a fatal error."""
        deadline = time.monotonic() + self._timeout
        reply = Reply([])
        try:
            self._connection.nonblocking = 1
            self._connection.send_query(statements.encode())
            while self._connection.flush():
                self._wait_for_socket(select.POLLIN | select.POLLOUT, deadline)
            while result := self._receive_result(deadline):
                if result.status != pq.ExecStatus.FATAL_ERROR:
                    reply.results.append(
                        [
                            [
                                (result.get_value(row, column) or b"").decode(errors="replace")
                                for column in range(result.nfields)
                            ]
                            for row in range(result.ntuples)
                        ]
                    )
                    continue
                reply = reply._replace(
                    sqlstate=(result.error_field(pq.DiagnosticField.SQLSTATE) or b"").decode(),
                    message=result.error_message.decode(errors="replace").strip(),
                )
                if result.error_field(pq.DiagnosticField.SEVERITY) != b"ERROR":
                    raise ConnectionError(reply.message)
            return reply
        except (psycopg.OperationalError, ConnectionError, TimeoutError) as error:
            self.close()
            return reply._replace(message=reply.message or repr(error), is_connection_lost=True)

    def _receive_result(self, deadline: float) -> pq.abc.PGresult | None:
        while self._connection.is_busy():
            self._wait_for_socket(select.POLLIN, deadline)
        return self._connection.get_result()

    def _wait_for_socket(self, events: int, deadline: float) -> None:
        poller = select.poll()
        poller.register(self._connection.socket, events)
        if not poller.poll(max(0.0, deadline - time.monotonic()) * 1000):
            raise TimeoutError(f"no reply within {self._timeout} s")
        self._connection.consume_input()
