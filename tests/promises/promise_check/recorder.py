"""Runs single transactions and reads on a connection, and records them in a history. Thread-safe."""

import enum
import itertools
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from . import statements
from .connection import Connection, Reply, Row
from .history import NO_TRANSACTION, Conflict, Head, History, Outcome, Read, ServerError, Transaction, Violation

_UNIQUE_VIOLATION = "23505"


class WriteStyle(enum.Enum):
    AUTOCOMMIT = enum.auto()  # One INSERT, and no streams.
    ONE_MESSAGE = enum.auto()  # Commits before any result is sent, so it can depend on an undurable transaction.
    INTERACTIVE = enum.auto()
    REPEATABLE_READ = enum.auto()
    SAVEPOINT = enum.auto()
    ROLLBACK = enum.auto()
    INDEX_BUILD = enum.auto()  # Of the bulk table's index, and no streams.


class CommitToken(NamedTuple):
    transaction_id: int
    lsn: int


@dataclass
class PendingTransaction:
    """A transaction whose outcome is not yet recorded. history.Transaction describes the fields."""

    id: int
    style: str
    streams: list[int]
    row_count: int
    bulk_row_count: int = 0
    predecessor_id: int = NO_TRANSACTION
    returns_heads: bool = True
    invoked: float = field(default_factory=time.monotonic)
    replaced_heads: list[Head] = field(default_factory=list)


def get_last_id(heads: list[Head], stream: int) -> int:
    return next((head.last_id for head in heads if head.stream == stream), NO_TRANSACTION)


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
        case WriteStyle.INDEX_BUILD:
            drop_index = f"DROP INDEX IF EXISTS {statements.BULK_INDEX}"
            return [drop_index, f"BEGIN; {insert}; {statements.CREATE_BULK_INDEX}", "COMMIT"]


class Recorder:
    def __init__(self) -> None:
        self.history = History()
        self.last_acknowledged: Transaction | None = None
        self.last_token: CommitToken | None = None
        self.last_started_id = NO_TRANSACTION
        self.check_counts: Counter[str] = Counter()  # Of the reads that are verified at once, for the report.
        self._transaction_ids = itertools.count(NO_TRANSACTION + 1)

    def record_violation(self, promise: str, kind: str, detail: str) -> None:
        self.history.violations.append(Violation(promise, kind, f"at {time.monotonic():.3f}: {detail}"))

    def record_error(self, connection: Connection, reply: Reply) -> None:
        if reply.sqlstate:
            self.history.errors.append(ServerError(connection.server, time.monotonic(), reply.sqlstate, reply.message))

    def execute(self, connection: Connection, message: str, copy_data: bytes = b"") -> Reply:
        """After an error, leaves the connection idle or closed."""
        reply = connection.execute(message, copy_data)
        self.record_error(connection, reply)
        if reply.message:
            connection.roll_back()
        return reply

    def begin_transaction(self, style: str, streams: list[int], row_count: int) -> PendingTransaction:
        pending = PendingTransaction(next(self._transaction_ids), style, streams, row_count)
        self.last_started_id = pending.id
        return pending

    def collect_heads(
        self, connection: Connection, pending: PendingTransaction, reply: Reply, rows_per_result: int
    ) -> None:
        for rows in reply.results:
            if rows and len(rows[0]) == len(Head._fields):
                heads = self._parse_heads(connection, rows, rows_per_result)
                pending.replaced_heads += [head for head in heads if head not in pending.replaced_heads]

    def end_transaction(
        self, connection: Connection, pending: PendingTransaction, last_reply: Reply, is_commit_sent: bool
    ) -> Transaction:
        if is_commit_sent and not last_reply.message:
            outcome = Outcome.ACKNOWLEDGED
        elif is_commit_sent and (last_reply.is_connection_lost or last_reply.sqlstate.startswith("08")):
            outcome = Outcome.UNKNOWN
        else:
            outcome = Outcome.REFUSED
        transaction = Transaction(
            pending.id,
            connection.server,
            pending.invoked,
            time.monotonic(),
            outcome,
            last_reply.sqlstate,
            pending.streams,
            pending.row_count,
            pending.replaced_heads,
            pending.style,
            pending.bulk_row_count,
            pending.predecessor_id,
        )
        self.history.transactions.append(transaction)
        if outcome == Outcome.ACKNOWLEDGED:
            self.last_acknowledged = transaction
            if pending.returns_heads and [head.stream for head in pending.replaced_heads] != pending.streams:
                self.record_violation("P3", "wrong_result", f"{transaction} did not replace one head in each stream")
        return transaction

    def run_transaction(
        self, connection: Connection, style: WriteStyle, streams: list[int], row_count: int
    ) -> Transaction:
        pending = self.begin_transaction(style.name.lower(), streams, row_count)
        messages = format_messages(style, pending.id, streams, row_count)
        pending.invoked = time.monotonic()
        for message in messages:
            reply = self.execute(connection, message)
            self.collect_heads(connection, pending, reply, statements.ROWS_PER_HEAD)
            if reply.message:
                break
        is_commit_sent = message is messages[-1] and style != WriteStyle.ROLLBACK
        return self.end_transaction(connection, pending, reply, is_commit_sent)

    def insert_duplicate(self, connection: Connection, transaction_id: int) -> Reply:
        """Inserts the first entry of `transaction_id` again, and rolls back.

        If that transaction holds the key's lock, the insertion fails at its commit, before the commit is durable.
        """
        reply = connection.execute(f"BEGIN; {statements.format_insert(transaction_id, [0])}; ROLLBACK")
        if reply.sqlstate == _UNIQUE_VIOLATION:
            self.history.conflicts.append(Conflict(connection.server, time.monotonic(), transaction_id))
        else:
            self.record_error(connection, reply)
        connection.roll_back()
        return reply

    def fetch_token(self, connection: Connection, transaction: Transaction) -> CommitToken | None:
        """`transaction` must be the last one on `connection`, and acknowledged."""
        reply = self.execute(connection, "SELECT hexad_last_commit_lsn()")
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

    def begin_snapshot(self, connection: Connection) -> Read | None:
        """Leaves a REPEATABLE READ transaction open, and returns the read of its heads for the caller to record."""
        invoked = time.monotonic()
        heads = self._select_heads(connection, f"{statements.BEGIN_SNAPSHOT}; ")
        return Read(connection.server, connection.is_writer, invoked, time.monotonic(), heads, {}) if heads else None

    def read_snapshot(self, connection: Connection, stream: int, hold_duration: float) -> None:
        """Reads the heads, and after `hold_duration` the heads again and the entries of `stream`'s last transaction."""
        if not (read := self.begin_snapshot(connection)):
            return
        time.sleep(hold_duration)
        last_id = get_last_id(read.heads, stream)
        reply = self.execute(
            connection, f"{statements.format_entry_lookup(last_id)}; {statements.SELECT_HEADS}; COMMIT"
        )
        if not reply.message:
            repeated_heads = self._parse_heads(connection, reply.results[1], statements.HEAD_ROW_COUNT)
            row_counts = {} if last_id == NO_TRANSACTION else {last_id: 0}
            read = read._replace(
                heads=sorted({*read.heads, *repeated_heads}),
                row_counts=row_counts | self._count_entries(connection, reply.results[0]),
            )
        self.history.reads.append(read)

    def read_long_snapshot(self, connection: Connection, wait: Callable[[], object]) -> None:
        """Reads the heads and a digest of all entries in one snapshot, before and after calling `wait`."""
        if not (read := self.begin_snapshot(connection)):
            return
        self.history.reads.append(read)
        if (first_reply := self.execute(connection, statements.SELECT_ENTRY_DIGEST)).message:
            return
        wait()
        reply = self.execute(connection, f"{statements.SELECT_ENTRY_DIGEST}; {statements.SELECT_HEADS}; COMMIT")
        if reply.message:
            return
        self.check_counts["long_snapshot"] += 1
        expected = first_reply.results[0], read.heads
        actual = reply.results[0], self._parse_heads(connection, reply.results[1], statements.HEAD_ROW_COUNT)
        if actual != expected:
            self.record_violation("P4", "changed_snapshot", f"{connection.server} showed {expected}, then {actual}")

    def read_final_state(self, connection: Connection, token: CommitToken) -> bool:
        if not self._wait_for_token(connection, token) or not (read := self.read_all_entries(connection)):
            return False
        self.history.reads.append(read._replace(awaited_id=token.transaction_id, is_final=True))
        return True

    def read_all_entries(self, connection: Connection) -> Read | None:
        """Returns the heads and every entry of one snapshot, for the caller to record."""
        invoked = time.monotonic()
        reply = self.execute(
            connection,
            f"{statements.BEGIN_SNAPSHOT}; {statements.SELECT_HEADS}; {statements.SELECT_ENTRIES}; "
            "SELECT count(*) FROM promise_entries WHERE transaction_id >= 0; COMMIT",
        )
        if reply.message:
            return None
        _, head_rows, entry_rows, [[indexed_row_count]], _ = reply.results
        if int(indexed_row_count) != len(entry_rows):
            self.record_violation(
                "P3",
                "wrong_result",
                f"{connection.server} has {len(entry_rows)} entry rows, "
                f"and counts {indexed_row_count} by the indexed column",
            )
        return Read(
            connection.server,
            connection.is_writer,
            invoked,
            time.monotonic(),
            self._parse_heads(connection, head_rows, statements.HEAD_ROW_COUNT),
            self._count_entries(connection, entry_rows),
        )

    def _wait_for_token(self, connection: Connection, token: CommitToken | None) -> bool:
        return not token or not self.execute(connection, f"SELECT hexad_wait_for_lsn({token.lsn})").message

    def _select_heads(self, connection: Connection, prefix: str = "") -> list[Head]:
        reply = self.execute(connection, prefix + statements.SELECT_HEADS)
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
