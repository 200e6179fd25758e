"""Runs single transactions and reads on a connection, and records them in a history. Thread-safe."""

import enum
import itertools
import time
from collections import Counter
from typing import NamedTuple

from . import statements
from .connection import Connection, Reply, Row
from .history import NO_TRANSACTION, Head, History, Outcome, Read, ServerError, Transaction, Violation


class WriteStyle(enum.Enum):
    AUTOCOMMIT = enum.auto()  # One INSERT, and no streams.
    ONE_MESSAGE = enum.auto()  # Commits before any result is sent, so it can depend on an undurable transaction.
    INTERACTIVE = enum.auto()
    REPEATABLE_READ = enum.auto()
    SAVEPOINT = enum.auto()
    ROLLBACK = enum.auto()


class CommitToken(NamedTuple):
    transaction_id: int
    lsn: int


def format_messages(style: WriteStyle, transaction_id: int, streams: list[int], row_count: int) -> list[str]:
    appends = [statements.format_append(transaction_id, stream) for stream in streams]
    insert = statements.format_insert(transaction_id, range(row_count))
    match style:
        case WriteStyle.AUTOCOMMIT:
            return [insert]
        case WriteStyle.ONE_MESSAGE:
            return ["; ".join(["BEGIN", insert, *appends, "COMMIT"])]
        case WriteStyle.INTERACTIVE:
            return ["BEGIN", insert, *appends, "COMMIT"]
        case WriteStyle.REPEATABLE_READ:
            return ["BEGIN ISOLATION LEVEL REPEATABLE READ", insert, "; ".join([*appends, "COMMIT"])]
        case WriteStyle.SAVEPOINT:
            discarded = statements.format_insert(transaction_id, [row_count])
            return [f"BEGIN; {insert}; SAVEPOINT s; {discarded}", "; ".join(["ROLLBACK TO s", *appends, "COMMIT"])]
        case WriteStyle.ROLLBACK:
            return ["; ".join(["BEGIN", insert, *appends]), "ROLLBACK"]


class Recorder:
    def __init__(self) -> None:
        self.history = History()
        self.last_acknowledged: Transaction | None = None
        self.last_token: CommitToken | None = None
        self._transaction_ids = itertools.count(NO_TRANSACTION + 1)

    def record_violation(self, promise: str, kind: str, detail: str) -> None:
        self.history.violations.append(Violation(promise, kind, f"at {time.monotonic():.3f}: {detail}"))

    def run_transaction(
        self, connection: Connection, style: WriteStyle, streams: list[int], row_count: int
    ) -> Transaction:
        transaction_id = next(self._transaction_ids)
        messages = format_messages(style, transaction_id, streams, row_count)
        replaced_heads: list[Head] = []
        outcome = Outcome.REFUSED
        invoked = time.monotonic()
        for message in messages:
            reply = self._execute(connection, message)
            for rows in reply.results:
                if rows and len(rows[0]) == len(Head._fields):
                    heads = self._parse_heads(connection, rows, statements.ROWS_PER_HEAD)
                    replaced_heads += [head for head in heads if head not in replaced_heads]
            if message is messages[-1] and style != WriteStyle.ROLLBACK:
                if not reply.message:
                    outcome = Outcome.ACKNOWLEDGED
                elif reply.is_connection_lost or reply.sqlstate.startswith("08"):
                    outcome = Outcome.UNKNOWN
            if reply.message:
                break
        transaction = Transaction(
            transaction_id,
            connection.server,
            invoked,
            time.monotonic(),
            outcome,
            reply.sqlstate,
            streams,
            row_count,
            replaced_heads,
        )
        self.history.transactions.append(transaction)
        if outcome == Outcome.ACKNOWLEDGED:
            self.last_acknowledged = transaction
            if [head.stream for head in replaced_heads] != streams:
                self.record_violation("P3", "wrong_result", f"{transaction} did not replace one head in each stream")
        return transaction

    def fetch_token(self, connection: Connection, transaction: Transaction) -> CommitToken | None:
        """`transaction` must be the last one on `connection`, and acknowledged."""
        reply = self._execute(connection, "SELECT hexad_last_commit_lsn()")
        if reply.message:
            return None
        token = self.last_token = CommitToken(transaction.id, int(reply.results[0][0][0]))
        return token

    def read_heads(self, connection: Connection, token: CommitToken | None = None) -> None:
        if not self._wait_for_token(connection, token):
            return
        invoked = time.monotonic()
        if heads := self._select_heads(connection):
            self.history.reads.append(
                Read(
                    connection.server,
                    connection.is_writer,
                    invoked,
                    time.monotonic(),
                    heads,
                    {},
                    token.transaction_id if token else NO_TRANSACTION,
                )
            )

    def read_snapshot(self, connection: Connection, stream: int, hold_duration: float) -> None:
        """Reads the heads, and after `hold_duration` the heads again and the entries of `stream`'s last transaction."""
        invoked = time.monotonic()
        heads = self._select_heads(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; ")
        if not heads:
            return
        read = Read(connection.server, connection.is_writer, invoked, time.monotonic(), heads, {})
        time.sleep(hold_duration)
        last_id = next((head.last_id for head in heads if head.stream == stream), NO_TRANSACTION)
        reply = self._execute(
            connection, f"{statements.format_entry_lookup(last_id)}; {statements.SELECT_HEADS}; COMMIT"
        )
        if not reply.message:
            repeated_heads = self._parse_heads(connection, reply.results[1], statements.HEAD_ROW_COUNT)
            row_counts = {} if last_id == NO_TRANSACTION else {last_id: 0}
            read = read._replace(
                heads=sorted({*heads, *repeated_heads}),
                row_counts=row_counts | self._count_entries(connection, reply.results[0]),
            )
        self.history.reads.append(read)

    def read_final_state(self, connection: Connection, token: CommitToken) -> bool:
        if not self._wait_for_token(connection, token):
            return False
        invoked = time.monotonic()
        reply = self._execute(
            connection,
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "
            f"{statements.SELECT_HEADS}; {statements.SELECT_ENTRIES}; "
            "SELECT count(*) FROM promise_entries WHERE transaction_id >= 0; COMMIT",
        )
        if reply.message:
            return False
        _, head_rows, entry_rows, [[indexed_row_count]], _ = reply.results
        if int(indexed_row_count) != len(entry_rows):
            self.record_violation(
                "P3",
                "wrong_result",
                f"{connection.server} has {len(entry_rows)} entry rows, "
                f"and counts {indexed_row_count} by the indexed column",
            )
        self.history.reads.append(
            Read(
                connection.server,
                connection.is_writer,
                invoked,
                time.monotonic(),
                self._parse_heads(connection, head_rows, statements.HEAD_ROW_COUNT),
                self._count_entries(connection, entry_rows),
                token.transaction_id,
                True,
            )
        )
        return True

    def _execute(self, connection: Connection, message: str) -> Reply:
        """After an error, leaves the connection idle or closed."""
        reply = connection.execute(message)
        if reply.sqlstate:
            self.history.errors.append(ServerError(connection.server, time.monotonic(), reply.sqlstate, reply.message))
        if reply.message and connection.is_in_transaction() and connection.execute("ROLLBACK").message:
            connection.close()
        return reply

    def _wait_for_token(self, connection: Connection, token: CommitToken | None) -> bool:
        return not token or not self._execute(connection, f"SELECT hexad_wait_for_lsn({token.lsn})").message

    def _select_heads(self, connection: Connection, prefix: str = "") -> list[Head]:
        reply = self._execute(connection, prefix + statements.SELECT_HEADS)
        return [] if reply.message else self._parse_heads(connection, reply.results[-1], statements.HEAD_ROW_COUNT)

    def _parse_heads(self, connection: Connection, rows: list[Row], expected_row_count: int) -> list[Head]:
        if len(rows) != expected_row_count:
            self.record_violation(
                "P4",
                "wrong_result",
                f"{connection.server} returned {len(rows)} head rows " f"instead of {expected_row_count}: {rows}",
            )
        return sorted({Head(*map(int, row)) for row in rows})

    def _count_entries(self, connection: Connection, rows: list[Row]) -> dict[int, int]:
        keys = set()
        for transaction_id, part, payload in rows:
            key = (int(transaction_id), int(part))
            if key in keys or payload != statements.generate_payload(*key):
                self.record_violation(
                    "P1", "wrong_result", f"{connection.server} has a corrupt or repeated entry {key}"
                )
            keys.add(key)
        return dict(Counter(transaction_id for transaction_id, _ in keys))
