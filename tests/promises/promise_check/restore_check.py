"""Checks each restore against its target time. Pure. consistency.py checks that its Read is a prefix of the log."""

from collections import Counter
from collections.abc import Iterator

from .consistency import describe_event
from .history import History, Outcome, Read, Restore, Violation

# For the conversion between the monotonic clock and the writer's.
_CLOCK_TOLERANCE = 0.001


def check_restore(history: History, restore: Restore, read: Read) -> Iterator[Violation]:
    subject = f"{restore.server}, to the time {restore.target_time:.3f},"
    append_counts: Counter[int] = Counter()
    for transaction in history.transactions:
        if transaction.id in read.row_counts:
            append_counts.update(transaction.streams)
            if transaction.invoked > restore.target_time + _CLOCK_TOLERANCE:
                yield Violation("backup", "restored_later", f"{subject} has {describe_event(transaction)}")
        elif (
            transaction.outcome == Outcome.ACKNOWLEDGED
            and transaction.completed < restore.target_time - _CLOCK_TOLERANCE
        ):
            yield Violation("backup", "not_restored", f"{subject} lacks {describe_event(transaction)}")
    for head in read.heads:
        if head.length != append_counts[head.stream]:
            detail = f"{subject} has {head}, and the entry rows of {append_counts[head.stream]} appends to that stream"
            yield Violation("backup", "torn", detail)


def check_restores(history: History) -> list[Violation]:
    servers = {restore.server for restore in history.restores}
    reads = {read.server: read for read in history.reads if read.server in servers and read.row_counts}
    empty_read = Read("", False, 0, 0, [], {})
    return [
        violation
        for restore in history.restores
        for violation in check_restore(history, restore, reads.get(restore.server, empty_read))
    ]
