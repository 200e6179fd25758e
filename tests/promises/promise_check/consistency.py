"""Checks a history for durability, atomicity and order. Pure: it reads nothing but the history.

The last final read on the writer defines which transactions committed. Every other observation must agree with it.
"""

import bisect
import graphlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Generic, TypeVar

from .history import NO_TRANSACTION, STREAM_COUNT, Head, History, Outcome, Read, SequenceDraw, Transaction, Violation

Event = TypeVar("Event", Read, SequenceDraw, Transaction)


class RunningMaximum(Generic[Event]):
    """Finds the event of the highest rank among those that completed before a given time."""

    def __init__(self, ranked_events: Iterable[tuple[int, Event]]) -> None:
        self._times: list[float] = []
        self._maxima: list[tuple[int, Event]] = []
        for rank, event in sorted(ranked_events, key=lambda item: item[1].completed):
            if not self._maxima or rank > self._maxima[-1][0]:
                self._times.append(event.completed)
                self._maxima.append((rank, event))

    def find_higher(self, rank: int, before: float) -> Event | None:
        index = bisect.bisect_left(self._times, before) - 1
        return self._maxima[index][1] if index >= 0 and self._maxima[index][0] > rank else None


def get_lengths(read: Read) -> list[int]:
    return [head.length for head in sorted(read.heads)]


def is_contained(earlier: Read, later: Read) -> bool:
    return all(left <= right for left, right in zip(get_lengths(earlier), get_lengths(later)))


def describe_event(event: Read | Transaction) -> str:
    interval = f"on {event.server} at {event.invoked:.3f}..{event.completed:.3f}"
    if isinstance(event, Read):
        return f"read {get_lengths(event)} {interval}"
    return f"transaction {event.id} ({' '.join(filter(None, [event.outcome, event.sqlstate]))}) {interval}"


class ConsistencyChecker:
    def __init__(self, history: History, final_read: Read) -> None:
        self._history = history
        self._final_read = final_read
        self._transactions = {transaction.id: transaction for transaction in history.transactions}
        self._committed = [item for item in history.transactions if item.id in final_read.row_counts]
        self._positions: dict[int, dict[int, int]] = defaultdict(dict)  # By transaction id, then by stream.
        self._occupants: dict[tuple[int, int], int] = {}  # Transaction ids by stream and position.
        self._snapshots: list[Read] = []  # The untorn reads, each contained in the next.

    def find_violations(self) -> Iterator[Violation]:
        yield from self._check_durability()
        yield from self._check_entries()
        yield from self._check_bulk_reads()
        yield from self._check_conflicts()
        yield from self._collect_positions()
        yield from self._check_stream_lengths()
        yield from self._check_write_order()
        yield from self._order_snapshots()
        yield from self._check_visibility()
        yield from self._check_read_order()

    def _check_entries(self) -> Iterator[Violation]:
        for read in self._history.reads:
            for transaction_id, row_count in read.row_counts.items():
                transaction = self._transactions.get(transaction_id)
                if transaction is None:
                    yield Violation("P3", "phantom", f"{describe_event(read)} has rows of unsent id {transaction_id}")
                    continue
                if transaction.outcome == Outcome.REFUSED:
                    yield Violation("P2", "resurrected", f"{describe_event(read)} has {describe_event(transaction)}")
                if row_count != transaction.row_count:
                    yield Violation(
                        "P3",
                        "torn",
                        f"{describe_event(read)} has {row_count} of the "
                        f"{transaction.row_count} rows of {describe_event(transaction)}",
                    )
                if transaction_id not in self._final_read.row_counts:
                    yield Violation(
                        "P3",
                        "lost_read",
                        f"{describe_event(read)} has {describe_event(transaction)}, " "which the final state lacks",
                    )

    def _check_bulk_reads(self) -> Iterator[Violation]:
        """The other checks cover each read's `last_id`, which is also recorded as a head."""
        refused_ids = {item.id for item in self._history.transactions if item.outcome == Outcome.REFUSED}
        for read in self._history.bulk_reads:
            transaction = self._transactions.get(read.last_id)
            expected_counts = {transaction.id: transaction.bulk_row_count} if transaction else {}
            detail = f"{read} differs from the expected row_counts {expected_counts}"
            if not refused_ids.isdisjoint(read.row_counts):
                yield Violation("P2", "resurrected", detail)
            elif read.row_counts != expected_counts:
                yield Violation("P3", "torn", detail)

    def _check_conflicts(self) -> Iterator[Violation]:
        for conflict in self._history.conflicts:
            if conflict.transaction_id not in self._final_read.row_counts:
                yield Violation("P3", "lost_read", f"{conflict} revealed a transaction that the final state lacks")

    def _check_durability(self) -> Iterator[Violation]:
        acknowledged = [item for item in self._history.transactions if item.outcome == Outcome.ACKNOWLEDGED]
        for read in (read for read in self._history.reads if read.is_final):
            for transaction in acknowledged:
                is_required = read is self._final_read or transaction.completed < read.invoked
                if is_required and transaction.id not in read.row_counts:
                    yield Violation("P1", "lost", f"final {describe_event(read)} lacks {describe_event(transaction)}")

    def _list_observations(self) -> Iterator[tuple[Head, Read | Transaction]]:
        for transaction in self._committed:
            for head in transaction.replaced_heads:
                yield Head(head.stream, head.length + 1, transaction.id), transaction
        for transaction in self._history.transactions:
            yield from ((head, transaction) for head in transaction.replaced_heads)
        for read in self._history.reads:
            yield from ((head, read) for head in read.heads)

    def _collect_positions(self) -> Iterator[Violation]:
        """Requires all observations to agree on one committed transaction for each position of each stream."""
        seen_heads = {Head(stream, 0, NO_TRANSACTION) for stream in range(STREAM_COUNT)}
        for head, observer in self._list_observations():
            if head in seen_heads:
                continue
            seen_heads.add(head)
            source = f"{describe_event(observer)} shows {head}"
            transaction = self._transactions.get(head.last_id)
            if (
                transaction is None
                or head.stream not in transaction.streams
                or observer.completed < transaction.invoked
            ):
                yield Violation("P3", "phantom", f"{source}, which no client had sent")
            elif transaction.outcome == Outcome.REFUSED:
                yield Violation("P2", "resurrected", f"{source}, written by {describe_event(transaction)}")
            elif transaction.id not in self._final_read.row_counts:
                yield Violation("P3", "lost_read", f"{source}, but the final state lacks {describe_event(transaction)}")
            elif (occupant := self._occupants.setdefault((head.stream, head.length), head.last_id)) != head.last_id:
                yield Violation("P3", "diverged", f"{source}, but transaction {occupant} has that position")
            elif (position := self._positions[head.last_id].setdefault(head.stream, head.length)) != head.length:
                yield Violation("P3", "diverged", f"{source}, but that transaction has position {position}")

    def _check_stream_lengths(self) -> Iterator[Violation]:
        append_counts = Counter(stream for transaction in self._committed for stream in transaction.streams)
        for head in self._final_read.heads:
            if head.length != append_counts[head.stream]:
                yield Violation(
                    "P3",
                    "torn",
                    f"the final state has {head}, and the entry rows of "
                    f"{append_counts[head.stream]} transactions that appended to that stream",
                )

    def _check_write_order(self) -> Iterator[Violation]:
        """Requires each append to follow those acknowledged before it, and streams and pipelines to fit one order."""
        predecessors = {transaction.id: [transaction.predecessor_id] for transaction in self._committed}
        acknowledged = []
        for stream in range(STREAM_COUNT):
            appends = [
                (position, self._transactions[transaction_id])
                for (index, position), transaction_id in sorted(self._occupants.items())
                if index == stream
            ]
            for (_, earlier), (_, later) in itertools.pairwise(appends):
                predecessors[later.id].append(earlier.id)
            acknowledged.append(RunningMaximum(item for item in appends if item[1].outcome == Outcome.ACKNOWLEDGED))
        try:
            graphlib.TopologicalSorter(predecessors).prepare()
        except graphlib.CycleError as error:
            yield Violation("P3", "reordered", f"these transactions are ordered in a cycle: {error.args[1][:20]}")
        for transaction in self._history.transactions:
            for head in transaction.replaced_heads:
                if missed := acknowledged[head.stream].find_higher(head.length, transaction.invoked):
                    kind = "reordered" if transaction.id in self._final_read.row_counts else "stale_read"
                    yield Violation(
                        "P4",
                        kind,
                        f"{describe_event(transaction)} found {head}, " f"which precedes {describe_event(missed)}",
                    )

    def _order_snapshots(self) -> Iterator[Violation]:
        """Prefixes of one log are totally ordered by inclusion, whichever servers they come from."""
        for read in sorted(self._history.reads, key=lambda item: sum(get_lengths(item))):
            if sorted(head.stream for head in read.heads) != list(range(STREAM_COUNT)):
                yield Violation(
                    "P4", "torn", f"{describe_event(read)} lacks a unique head for each stream: {read.heads}"
                )
            elif self._snapshots and not is_contained(self._snapshots[-1], read):
                yield Violation(
                    "P4",
                    "long_fork",
                    f"{describe_event(self._snapshots[-1])} and {describe_event(read)} "
                    "each have a transaction that the other lacks",
                )
            else:
                self._snapshots.append(read)

    def _check_visibility(self) -> Iterator[Violation]:
        """Ranks each transaction by the first snapshot that has it, and compares the ranks with real time."""
        lengths_by_stream = list(zip(*map(get_lengths, self._snapshots)))
        if not lengths_by_stream:
            return
        ranks: dict[int, int] = {}
        for transaction_id, positions in self._positions.items():
            indexes = {bisect.bisect_left(lengths_by_stream[stream], length) for stream, length in positions.items()}
            ranks[transaction_id] = min(indexes)
            if len(indexes) > 1:
                yield Violation(
                    "P4",
                    "torn",
                    f"{describe_event(self._snapshots[min(indexes)])} has only some of the "
                    f"positions {positions} of {describe_event(self._transactions[transaction_id])}",
                )
        ranked = [(rank, self._transactions[transaction_id]) for transaction_id, rank in ranks.items()]
        acknowledged = RunningMaximum(item for item in ranked if item[1].outcome == Outcome.ACKNOWLEDGED)
        for rank, transaction in ranked:
            missed = acknowledged.find_higher(rank, transaction.invoked)
            if ranks.get(transaction.predecessor_id, 0) > rank:
                missed = self._transactions[transaction.predecessor_id]
            if missed:
                yield Violation(
                    "P3",
                    "reordered",
                    f"{describe_event(self._snapshots[rank])} has "
                    f"{describe_event(transaction)}, but not the earlier {describe_event(missed)}",
                )
        for index, read in enumerate(self._snapshots):
            if read.is_writer and (missed := acknowledged.find_higher(index, read.invoked)):
                yield Violation("P4", "stale_read", f"writer {describe_event(read)} lacks {describe_event(missed)}")
            if ranks.get(read.awaited_id, 0) > index:
                yield Violation(
                    "P4",
                    "stale_read",
                    f"{describe_event(read)} lacks transaction {read.awaited_id}, " "whose LSN it had waited for",
                )

    def _check_read_order(self) -> Iterator[Violation]:
        """No server moves backward, and the writer is behind no earlier read on any server."""
        ranked = [(sum(get_lengths(read)), read) for read in self._snapshots]
        all_reads = RunningMaximum(ranked)
        reads_by_server = {
            server: RunningMaximum(item for item in ranked if item[1].server == server)
            for server in {read.server for read in self._snapshots}
        }
        for rank, read in ranked:
            if earlier := reads_by_server[read.server].find_higher(rank, read.invoked):
                yield Violation("P4", "moved_backward", f"{describe_event(read)} follows {describe_event(earlier)}")
            elif read.is_writer and (earlier := all_reads.find_higher(rank, read.invoked)):
                yield Violation("P4", "stale_read", f"writer {describe_event(read)} follows {describe_event(earlier)}")


def check_consistency(history: History) -> list[Violation]:
    final_reads = [read for read in history.reads if read.is_final and read.is_writer]
    if not final_reads:
        return [Violation("P1", "no_final_state", "the history has no final read on the writer")]
    return list(ConsistencyChecker(history, max(final_reads, key=lambda read: read.invoked)).find_violations())
