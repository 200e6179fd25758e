"""Transactions that replace the bulk table's contents with megabytes of rows, and the reads that verify them."""

import enum
import random
import time
from collections import Counter

from . import statements
from .connection import Connection, Row
from .history import BULK_STREAM, BulkRead, Transaction
from .recorder import Recorder, get_last_id

# With MIN_ROW_COUNT, the rows exceed the 2 MiB from which insertions take the bulk path, and their index entries
# exceed one commit of 512 KiB.
MIN_ROW_COUNT = 1000
MAX_ROW_COUNT = 3000
# A commit may change three quarters of the cache, 90 pages per MiB. Replacing a row changes up to 1.3 pages.
MAX_ROWS_PER_CACHE_MIB = 64
_TAG_SIZE = 540
_PAYLOAD_SIZE = 1700
_ROWS_PER_INSERT = 400
_SHARD_COUNT = 3  # Puts a transaction's rows before or after the existing ones.

Message = tuple[str, bytes]  # Statements, and their COPY data.


class BulkStyle(enum.Enum):
    COPY = enum.auto()
    UNORDERED_COPY = enum.auto()
    LARGE_INSERT = enum.auto()
    TRUNCATE_AND_COPY = enum.auto()
    RECREATE = enum.auto()  # Drops and creates the table, and builds the index over the uncommitted rows.
    PARTIAL_ROLLBACK = enum.auto()  # Rolls back to a savepoint within the rows.
    ROLLBACK = enum.auto()


def generate_row(transaction_id: int, part: int) -> tuple[int, int, int, str, str]:
    text = statements.generate_text(f"bulk/{transaction_id}/{part}", _TAG_SIZE + _PAYLOAD_SIZE)
    return transaction_id % _SHARD_COUNT, transaction_id, part, text[:_TAG_SIZE], text[_TAG_SIZE:]


def format_copy(transaction_id: int, parts: list[int]) -> Message:
    lines = ("\t".join(map(str, generate_row(transaction_id, part))) + "\n" for part in parts)
    return "COPY promise_bulk FROM STDIN", "".join(lines).encode()


def format_insert(transaction_id: int, parts: list[int]) -> Message:
    values = ", ".join(str(generate_row(transaction_id, part)) for part in parts)
    return f"INSERT INTO promise_bulk VALUES {values}", b""


def draw_load(
    style: BulkStyle, transaction_id: int, row_count: int, generator: random.Random
) -> tuple[list[Message], int]:
    """Returns the messages that write `row_count` rows, and how many of the rows remain after them."""
    parts = list(range(row_count))
    match style:
        case BulkStyle.COPY | BulkStyle.ROLLBACK:
            return [format_copy(transaction_id, parts)], row_count
        case BulkStyle.UNORDERED_COPY:
            return [format_copy(transaction_id, generator.sample(parts, row_count))], row_count
        case BulkStyle.LARGE_INSERT:
            groups = [parts[index:index + _ROWS_PER_INSERT] for index in range(0, row_count, _ROWS_PER_INSERT)]
            return [format_insert(transaction_id, group) for group in groups], row_count
        case BulkStyle.TRUNCATE_AND_COPY:
            return [("TRUNCATE promise_bulk", b""), format_copy(transaction_id, parts)], row_count
        case BulkStyle.RECREATE:
            return [
                (f"DROP TABLE promise_bulk; {statements.CREATE_BULK_TABLE}", b""),
                format_copy(transaction_id, parts),
                (statements.CREATE_BULK_INDEX, b""),
            ], row_count
        case BulkStyle.PARTIAL_ROLLBACK:
            kept_count = generator.choice([generator.randrange(1, row_count), row_count - 10])
            return [
                format_copy(transaction_id, parts[:kept_count]),
                ("SAVEPOINT s", b""),
                format_copy(transaction_id, parts[kept_count:]),
                ("ROLLBACK TO s", b""),
            ], kept_count


def replace_table(
    recorder: Recorder, connection: Connection, generator: random.Random, max_row_count: int
) -> Transaction:
    """Loads its rows, appends to BULK_STREAM, and deletes all other rows, which must be those of its predecessor.

    It sleeps after the load, so that faults and other loads into the same key range often precede the commit.
    """
    style = generator.choice(list(BulkStyle))
    pending = recorder.begin_transaction(f"bulk_{style.name.lower()}", [BULK_STREAM], 1)
    row_count = generator.randint(min(MIN_ROW_COUNT, max_row_count), max_row_count)
    load, pending.bulk_row_count = draw_load(style, pending.id, row_count, generator)
    for message, copy_data in [(f"BEGIN; {statements.format_insert(pending.id, [0])}", b""), *load]:
        if (reply := recorder.execute(connection, message, copy_data)).message:
            return recorder.end_transaction(connection, pending, reply, is_commit_sent=False)
    time.sleep(generator.choice([0, generator.uniform(0, 1)]))
    reply = recorder.execute(
        connection,
        f"{statements.format_append(pending.id, BULK_STREAM)}; "
        f"DELETE FROM promise_bulk WHERE transaction_id <> {pending.id} RETURNING {statements.BULK_COLUMNS}",
    )
    recorder.collect_heads(connection, pending, reply, statements.ROWS_PER_HEAD)
    if reply.message:
        return recorder.end_transaction(connection, pending, reply, is_commit_sent=False)
    if style not in (BulkStyle.TRUNCATE_AND_COPY, BulkStyle.RECREATE):
        record_rows(recorder, connection, "delete", get_last_id(pending.replaced_heads, BULK_STREAM), reply.results[1])
    is_commit_sent = style != BulkStyle.ROLLBACK
    reply = recorder.execute(connection, "COMMIT" if is_commit_sent else "ROLLBACK")
    return recorder.end_transaction(connection, pending, reply, is_commit_sent)


def read_table(recorder: Recorder, connection: Connection, hold_duration: float) -> bool:
    """Reads all rows by a scan, and through the index if it exists, `hold_duration` after taking the snapshot.

    It also counts them with a GROUP BY, which runs on several threads above 4 MB.
    """
    if not (read := recorder.begin_snapshot(connection)):
        return False
    recorder.history.reads.append(read)
    time.sleep(hold_duration)
    reply = recorder.execute(
        connection,
        f"SELECT {statements.BULK_COLUMNS} FROM promise_bulk; "
        "SELECT transaction_id, part, tag FROM promise_bulk WHERE tag >= '' ORDER BY tag; "
        "SELECT transaction_id, count(payload) FROM promise_bulk GROUP BY transaction_id; COMMIT",
    )
    last_id = get_last_id(read.heads, BULK_STREAM)
    for access_path, rows in zip(["scan", "index"], reply.results):
        record_rows(recorder, connection, access_path, last_id, rows)
    if not reply.message:
        row_counts = {int(transaction_id): int(row_count) for transaction_id, row_count in reply.results[2]}
        recorder.history.bulk_reads.append(BulkRead(connection.server, time.monotonic(), "group", last_id, row_counts))
    return not reply.message


def record_rows(recorder: Recorder, connection: Connection, access_path: str, last_id: int, rows: list[Row]) -> None:
    """Each of `rows` has the first three or all of BULK_COLUMNS."""
    keys = set()
    for row in rows:
        key = (int(row[0]), int(row[1]))
        if key in keys or tuple(row[2:]) != generate_row(*key)[3:len(row) + 1]:
            recorder.record_violation("P1", "wrong_result", f"{connection.server} has a corrupt or repeated row {key}")
        keys.add(key)
    row_counts = dict(Counter(transaction_id for transaction_id, _ in keys))
    for transaction_id, part in keys:
        if part >= row_counts[transaction_id]:
            recorder.record_violation("P3", "torn", f"{connection.server} lacks a row before {(transaction_id, part)}")
            break
    recorder.history.bulk_reads.append(BulkRead(connection.server, time.monotonic(), access_path, last_id, row_counts))
