"""The record of what clients sent and received. All times are seconds on one machine's monotonic clock.

The database holds STREAM_COUNT streams. A stream is a sequence of transaction ids, of which the database stores the
length and the last id, redundantly in rows on different pages. A transaction appends its id to some streams and inserts
entry rows. A read returns the heads of all streams from one snapshot, so it identifies a set of transactions.

A transaction that appends to BULK_STREAM also replaces the contents of the bulk table. So that table holds exactly the
rows of the stream's last transaction.
"""

import enum
import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

STREAM_COUNT = 9
LOCKED_STREAM = 7  # Its writers first lock another row. The streams before it have no special use.
BULK_STREAM = 8
NO_TRANSACTION = 0


class Outcome(enum.StrEnum):
    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"  # The server reported a rollback, or the client never sent COMMIT.
    UNKNOWN = "unknown"


class Head(NamedTuple):
    stream: int
    length: int
    last_id: int


class Transaction(NamedTuple):
    id: int
    server: str
    invoked: float
    completed: float
    outcome: Outcome
    sqlstate: str
    streams: list[int]
    row_count: int
    replaced_heads: list[Head]  # What the transaction's UPDATEs found, as far as their results arrived.
    style: str = ""  # How it was sent; for the report only.
    bulk_row_count: int = 0
    predecessor_id: int = NO_TRANSACTION  # The transaction before it in the same pipeline.


class Read(NamedTuple):
    server: str
    is_writer: bool  # The server had reported itself as the writer on this connection.
    invoked: float
    completed: float
    heads: list[Head]  # The distinct rows: one for each stream, unless the snapshot is torn.
    row_counts: dict[int, int]  # Entry rows by transaction id, for the ids that the read looked up.
    awaited_id: int = NO_TRANSACTION  # The read followed hexad_wait_for_lsn for this commit.
    is_final: bool = False  # Taken after all other clients stopped; row_counts covers the whole table.


class BulkRead(NamedTuple):
    server: str
    time: float
    access_path: str  # For the report only.
    last_id: int  # Of BULK_STREAM, in the same snapshot or under its head's lock.
    row_counts: dict[int, int]  # All rows of the bulk table, by transaction id.


class Restore(NamedTuple):
    """A cluster that was restored from the backup. Its contents are the Read with this `server`."""

    server: str
    target_time: float


class Conflict(NamedTuple):
    """A unique violation, which reveals that the transaction that inserts the same key has committed."""

    server: str
    time: float
    transaction_id: int


class SequenceDraw(NamedTuple):
    """The values of the sequence that one transaction has returned to its client."""

    server: str
    invoked: float
    completed: float
    values: list[int]
    is_committed: bool  # False if the outcome is unknown.


class ServerError(NamedTuple):
    server: str
    time: float
    sqlstate: str
    message: str


class Requirement(enum.StrEnum):
    AVAILABLE = "available"  # Some write within the interval is acknowledged.
    UNINTERRUPTED = "uninterrupted"  # Also, no write is refused as unavailable.
    REFUSING = "refusing"  # No write within the interval is acknowledged, and writes fail with 57P03.
    CLOSED = "closed"  # No write within the interval is acknowledged. There may be no writer to refuse one.


class Expectation(NamedTuple):
    """An interval in which the injected faults determine whether writes must succeed."""

    promise: str
    situation: str
    requirement: Requirement
    start: float
    end: float


class FullDisk(NamedTuple):
    """An interval in which the disk of `node` was full, in an episode whose other faults can remove further copies."""

    node: str
    start: float
    end: float


class Violation(NamedTuple):
    promise: str
    kind: str
    detail: str


@dataclass
class History:
    transactions: list[Transaction] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    bulk_reads: list[BulkRead] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    conflicts: list[Conflict] = field(default_factory=list)
    sequence_draws: list[SequenceDraw] = field(default_factory=list)
    errors: list[ServerError] = field(default_factory=list)
    expectations: list[Expectation] = field(default_factory=list)
    full_disks: list[FullDisk] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)  # Those that are evident without the rest of the history.


def save_history(history: History, path: Path) -> None:
    """Writes one JSON object per line."""
    with gzip.open(path, "wt", compresslevel=1) as output:
        for section, records in vars(history).items():
            for record in records:
                output.write(json.dumps({"section": section, **record._asdict()}) + "\n")


def load_history(path: Path) -> History:
    history = History()
    with gzip.open(path, "rt") as lines:
        for fields in map(json.loads, lines):
            if "row_counts" in fields:
                fields["row_counts"] = {int(key): count for key, count in fields["row_counts"].items()}
            match fields.pop("section"):
                case "transactions":
                    fields["outcome"] = Outcome(fields["outcome"])
                    fields["replaced_heads"] = [Head(*head) for head in fields["replaced_heads"]]
                    history.transactions.append(Transaction(**fields))
                case "reads":
                    fields["heads"] = [Head(*head) for head in fields["heads"]]
                    history.reads.append(Read(**fields))
                case "bulk_reads":
                    history.bulk_reads.append(BulkRead(**fields))
                case "restores":
                    history.restores.append(Restore(**fields))
                case "conflicts":
                    history.conflicts.append(Conflict(**fields))
                case "sequence_draws":
                    history.sequence_draws.append(SequenceDraw(**fields))
                case "errors":
                    history.errors.append(ServerError(**fields))
                case "expectations":
                    fields["requirement"] = Requirement(fields["requirement"])
                    history.expectations.append(Expectation(**fields))
                case "full_disks":
                    history.full_disks.append(FullDisk(**fields))
                case "violations":
                    history.violations.append(Violation(**fields))
                case section:
                    raise ValueError(f"{path}: unknown section {section!r}")
    return history
