"""The schema and the SQL of the recorded workload. history.py describes the data model."""

import hashlib
from collections.abc import Iterable

from .history import LOCKED_STREAM, NO_TRANSACTION, STREAM_COUNT

ROWS_PER_HEAD = 3
HEAD_ROW_COUNT = STREAM_COUNT * ROWS_PER_HEAD
SELECT_HEADS = "SELECT stream, length, last_id FROM promise_heads"
SELECT_ENTRIES = "SELECT transaction_id, part, payload FROM promise_entries"
SELECT_ENTRY_DIGEST = "SELECT count(*), sum(transaction_id), sum(length(payload)) FROM promise_entries"
BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

# For pipelines. Each affects or returns one row.
INSERT_ENTRY = "INSERT INTO promise_entries VALUES ($1, $2, $3, $4)"
_SET_HEAD = "UPDATE promise_heads SET length = length + 1, previous_id = last_id, last_id ="
_REPLACED_HEAD = "stream, length - 1, previous_id"
UPDATE_HEAD_ROW = f"{_SET_HEAD} $2 WHERE id = $1"
UPDATE_HEAD_ROW_RETURNING = f"{UPDATE_HEAD_ROW} RETURNING {_REPLACED_HEAD}"
SELECT_REPLACED_HEAD_ROW = f"SELECT {_REPLACED_HEAD} FROM promise_heads WHERE id = $1"

BULK_COLUMNS = "transaction_id, part, tag, payload"
BULK_INDEX = "promise_bulk_by_tag"
CREATE_BULK_TABLE = (
    "CREATE TABLE promise_bulk (shard int, transaction_id bigint, part int, tag text NOT NULL, payload text NOT NULL, "
    "PRIMARY KEY (shard, transaction_id, part))"
)
CREATE_BULK_INDEX = f"CREATE INDEX IF NOT EXISTS {BULK_INDEX} ON promise_bulk (tag)"

_HEAD_PADDING_SIZE = 1500  # Spreads a head's rows over different pages.
_SHARD_COUNT = 64  # Spreads a transaction's entries over different pages.


def generate_text(key: str, size: int) -> str:
    return hashlib.shake_128(key.encode()).hexdigest(size // 2)


def generate_payload(transaction_id: int, part: int) -> str:
    """One payload in 101 is larger than a page."""
    size = 20000 if (transaction_id + part) % 101 == 0 else 20 + (transaction_id * 31 + part) % 200
    return generate_text(f"{transaction_id}/{part}", size)


def format_schema() -> str:
    heads = ", ".join(
        f"({index}, {index % STREAM_COUNT}, 0, {NO_TRANSACTION}, {NO_TRANSACTION}, "
        f"'{generate_text(str(index), _HEAD_PADDING_SIZE)}')"
        for index in range(HEAD_ROW_COUNT)
    )
    return f"""
        DROP TABLE IF EXISTS promise_heads, promise_entries, promise_lock, promise_bulk;
        CREATE TABLE promise_lock (id int PRIMARY KEY);
        INSERT INTO promise_lock VALUES (0);
        CREATE TABLE promise_heads (id int PRIMARY KEY, stream int NOT NULL, length bigint NOT NULL,
                                    last_id bigint NOT NULL, previous_id bigint NOT NULL, padding text NOT NULL);
        CREATE TABLE promise_entries (shard int, transaction_id bigint, part int, payload text NOT NULL,
                                      PRIMARY KEY (shard, transaction_id, part));
        CREATE INDEX promise_entries_by_transaction ON promise_entries (transaction_id);
        {CREATE_BULK_TABLE};
        {CREATE_BULK_INDEX};
        INSERT INTO promise_heads VALUES {heads}"""


def list_head_row_ids(stream: int) -> range:
    return range(stream, HEAD_ROW_COUNT, STREAM_COUNT)


def format_append(transaction_id: int, stream: int) -> str:
    """Each result with three columns is the head that the append replaces, once for each of its rows.

    Appends to LOCKED_STREAM first lock a row that never changes. A plain read under that lock must see the append
    of the previous holder.
    """
    condition = f"id IN ({', '.join(map(str, list_head_row_ids(stream)))})"
    locked_read = f"SELECT id FROM promise_lock WHERE id = 0 FOR UPDATE; {SELECT_HEADS} WHERE {condition}; "
    update = f"{_SET_HEAD} {transaction_id} WHERE {condition} RETURNING {_REPLACED_HEAD}"
    return (locked_read if stream == LOCKED_STREAM else "") + update


def generate_entry(transaction_id: int, part: int) -> tuple[int, int, int, str]:
    return (transaction_id + part * 7) % _SHARD_COUNT, transaction_id, part, generate_payload(transaction_id, part)


def format_insert(transaction_id: int, parts: Iterable[int]) -> str:
    values = ", ".join(str(generate_entry(transaction_id, part)) for part in parts)
    return f"INSERT INTO promise_entries VALUES {values}"


def format_entry_lookup(transaction_id: int) -> str:
    return f"{SELECT_ENTRIES} WHERE transaction_id = {transaction_id}"
