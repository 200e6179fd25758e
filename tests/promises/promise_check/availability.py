"""Checks that writes succeeded and failed when the promises say so, and with documented errors. Pure."""

import itertools
from collections.abc import Iterator

from .history import Expectation, History, Outcome, Requirement, ServerError, Transaction, Violation

DISK_FULL = "53100"
WRITES_REFUSED = "57P03"

# What a valid statement may get while processes fail. Anything else, such as an internal error, is a violation.
EXPECTED_SQLSTATES = {
    "08006",  # connection_failure
    "08007",  # transaction_resolution_unknown
    "25006",  # read_only_sql_transaction
    "40001",  # serialization_failure
    "57014",  # query_canceled, by statement_timeout
    "57P01",  # admin_shutdown
    WRITES_REFUSED,
    "72000",  # snapshot_too_old
}


def select_transactions(history: History, expectation: Expectation) -> list[Transaction]:
    return [
        transaction
        for transaction in history.transactions
        if expectation.start <= transaction.invoked and transaction.completed <= expectation.end
    ]


def check_expectation(history: History, expectation: Expectation) -> Iterator[Violation]:
    transactions = select_transactions(history, expectation)
    acknowledged_ids = [item.id for item in transactions if item.outcome == Outcome.ACKNOWLEDGED]
    refused_ids = [item.id for item in transactions if item.sqlstate == WRITES_REFUSED]
    interval = f"{expectation.situation}, {expectation.start:.3f}..{expectation.end:.3f}"
    if expectation.requirement in (Requirement.REFUSING, Requirement.CLOSED):
        if acknowledged_ids:
            yield Violation(expectation.promise, "accepted", f"{interval}: acknowledged {acknowledged_ids[:10]}")
        if expectation.requirement == Requirement.REFUSING and not refused_ids:
            yield Violation(expectation.promise, "not_refused", f"{interval}: no write failed with {WRITES_REFUSED}")
        return
    if not acknowledged_ids:
        yield Violation(expectation.promise, "unavailable", f"{interval}: no write was acknowledged")
    if expectation.requirement == Requirement.UNINTERRUPTED and refused_ids:
        yield Violation(expectation.promise, "interrupted", f"{interval}: refused {refused_ids[:10]}")


def is_caused_by_full_disk(history: History, error: ServerError) -> bool:
    """A full disk and two unreachable copies leave no write quorum. The refusal must name a disk that was filled."""
    return error.sqlstate == DISK_FULL and any(
        disk.start <= error.time <= disk.end and disk.node in error.message for disk in history.full_disks
    )


def check_availability(history: History) -> list[Violation]:
    violations = [
        Violation("P2", "unexpected_error", str(error))
        for error in history.errors
        if error.sqlstate not in EXPECTED_SQLSTATES and not is_caused_by_full_disk(history, error)
    ]
    for expectation in history.expectations:
        violations += check_expectation(history, expectation)
    return violations


def measure_pauses(history: History) -> dict[str, float]:
    """Returns the longest time without an acknowledgement, for each situation that requires writes to succeed."""
    pauses: dict[str, float] = {}
    for expectation in history.expectations:
        if expectation.requirement in (Requirement.AVAILABLE, Requirement.UNINTERRUPTED):
            times = sorted(
                transaction.completed
                for transaction in select_transactions(history, expectation)
                if transaction.outcome == Outcome.ACKNOWLEDGED
            )
            pause = max(end - start for start, end in itertools.pairwise([expectation.start, *times, expectation.end]))
            pauses[expectation.situation] = max(pauses.get(expectation.situation, 0), round(pause, 2))
    return pauses
