"""Shows that the checker accepts a correct history, and rejects each kind of corruption of it."""

import pytest

from promise_check.availability import check_availability, measure_pauses
from promise_check.consistency import check_consistency
from promise_check.history import (
    BULK_STREAM,
    NO_TRANSACTION,
    STREAM_COUNT,
    BulkRead,
    Conflict,
    Expectation,
    FullDisk,
    Head,
    History,
    Outcome,
    Read,
    Requirement,
    Restore,
    ServerError,
    Transaction,
    load_history,
    save_history,
)
from promise_check.restore_check import check_restores

ROW_COUNT = 2
BULK_ROW_COUNT = 1000


class HistoryBuilder:
    """Simulates a correct database. Each event takes one time unit, and begins after the previous one."""

    def __init__(self):
        self.history = History()
        self.time = 0
        self.streams = [[] for _ in range(STREAM_COUNT)]
        self.committed_ids = []

    def advance_time(self):
        self.time += 2
        return self.time - 1, self.time

    def get_head(self, stream, excluded_ids=()):
        ids = [transaction_id for transaction_id in self.streams[stream] if transaction_id not in excluded_ids]
        return Head(stream, len(ids), ids[-1] if ids else NO_TRANSACTION)

    def add_write(self, streams, outcome=Outcome.ACKNOWLEDGED, is_committed=True, sqlstate=""):
        transaction_id = len(self.history.transactions) + 1
        replaced_heads = [] if outcome == Outcome.UNKNOWN else [self.get_head(stream) for stream in streams]
        self.history.transactions.append(
            Transaction(
                transaction_id, "writer", *self.advance_time(), outcome, sqlstate, streams, ROW_COUNT, replaced_heads
            )
        )
        if is_committed:
            self.committed_ids.append(transaction_id)
            for stream in streams:
                self.streams[stream].append(transaction_id)
        return transaction_id

    def add_concurrent_writes(self, first_streams, second_streams):
        first_id, second_id = self.add_write(first_streams), self.add_write(second_streams)
        self.change_write(second_id, invoked=self.history.transactions[first_id - 1].invoked)
        return first_id, second_id

    def add_pipeline(self, *stream_lists):
        """Its transactions are sent together, and return no heads."""
        transaction_ids = [self.add_write(streams) for streams in stream_lists]
        invoked = self.history.transactions[transaction_ids[0] - 1].invoked
        for predecessor_id, transaction_id in zip([NO_TRANSACTION, *transaction_ids], transaction_ids):
            self.change_write(transaction_id, invoked=invoked, replaced_heads=[], predecessor_id=predecessor_id)
        return transaction_ids

    def add_bulk_write(self, outcome=Outcome.ACKNOWLEDGED, is_committed=True):
        transaction_id = self.add_write([BULK_STREAM], outcome, is_committed)
        self.change_write(transaction_id, bulk_row_count=BULK_ROW_COUNT)
        return transaction_id

    def add_bulk_read(self, row_counts, access_path="scan", excluded_ids=()):
        read = self.add_read("replica", excluded_ids)
        last_id = read.heads[BULK_STREAM].last_id
        self.history.bulk_reads.append(BulkRead(read.server, read.completed, access_path, last_id, row_counts))

    def add_conflict(self, transaction_id):
        self.history.conflicts.append(Conflict("writer", self.advance_time()[1], transaction_id))

    def change_write(self, transaction_id, **fields):
        self.history.transactions[transaction_id - 1] = self.history.transactions[transaction_id - 1]._replace(**fields)

    def add_read(self, server, excluded_ids=(), **fields):
        heads = [self.get_head(stream, excluded_ids) for stream in range(STREAM_COUNT)]
        read = Read(server, server == "writer", *self.advance_time(), heads, {})
        self.history.reads.append(read._replace(**fields))
        return self.history.reads[-1]

    def remove_commit(self, transaction_id):
        self.committed_ids.remove(transaction_id)
        self.streams = [[other for other in stream if other != transaction_id] for stream in self.streams]

    def add_final_read(self, server="writer"):
        return self.add_read(server, row_counts=dict.fromkeys(self.committed_ids, ROW_COUNT), is_final=True)

    def find_kinds(self):
        self.add_final_read()
        return get_kinds(self.history)

    def add_expectation(self, requirement, start):
        self.history.expectations.append(Expectation("P2", "test", requirement, start, self.time))


def get_kinds(history):
    return {violation.kind for violation in check_consistency(history) + check_availability(history)
            + check_restores(history)}


@pytest.fixture
def builder():
    """A correct history, with every outcome, concurrent writes and a lagging replica."""
    builder = HistoryBuilder()
    builder.add_bulk_read({})
    builder.add_pipeline([5, 6], [5])
    builder.add_bulk_read({builder.add_bulk_write(): BULK_ROW_COUNT})
    builder.add_write([0, 1])
    builder.add_write([1], Outcome.REFUSED, is_committed=False, sqlstate="57P03")
    builder.add_conflict(builder.add_write([1, 2], Outcome.UNKNOWN))
    builder.add_write([0], Outcome.UNKNOWN, is_committed=False)
    builder.add_write([])
    first_id, second_id = builder.add_concurrent_writes([0], [2])
    builder.add_read("replica", excluded_ids=[first_id, second_id])
    builder.add_read("replica", excluded_ids=[first_id], awaited_id=second_id)
    builder.add_read("writer")
    return builder


def test_accepts_correct_history(builder):
    builder.add_final_read("replica")
    builder.add_write([0])
    assert builder.find_kinds() == set()


def test_rejects_history_without_final_state(builder):
    assert get_kinds(builder.history) == {"no_final_state"}


def test_rejects_lost_commit(builder):
    builder.remove_commit(builder.add_write([3]))
    assert builder.find_kinds() == {"lost"}


def test_rejects_commit_that_only_a_replica_lost(builder):
    transaction_id = builder.add_write([])
    del builder.add_final_read("replica").row_counts[transaction_id]
    assert builder.find_kinds() == {"lost"}


@pytest.mark.parametrize("streams", [[], [0]])
def test_rejects_resurrected_transaction(builder, streams):
    builder.add_write(streams, Outcome.REFUSED, sqlstate="57P03")
    assert builder.find_kinds() == {"resurrected"}


def test_rejects_temporarily_visible_refused_transaction(builder):
    transaction_id = builder.add_write([0], Outcome.REFUSED)
    builder.add_read("replica")
    builder.remove_commit(transaction_id)
    assert "resurrected" in builder.find_kinds()


def test_rejects_transaction_with_missing_row(builder):
    transaction_id = builder.add_write([0], Outcome.UNKNOWN)
    builder.add_final_read().row_counts[transaction_id] -= 1
    assert get_kinds(builder.history) == {"torn"}


def test_rejects_transaction_with_missing_append(builder):
    builder.add_write([3, 4], Outcome.UNKNOWN)
    builder.streams[4].pop()
    assert builder.find_kinds() == {"torn"}


def test_rejects_snapshot_with_half_of_a_transaction(builder):
    transaction_id = builder.add_write([3, 4])
    builder.add_read("replica").heads[4] = builder.get_head(4, [transaction_id])
    assert builder.find_kinds() == {"torn"}


def test_rejects_snapshot_with_pages_of_different_versions(builder):
    transaction_id = builder.add_write([0])
    builder.add_read("replica").heads.append(builder.get_head(0, [transaction_id]))
    assert builder.find_kinds() == {"torn"}


def test_rejects_snapshot_with_head_and_no_entries(builder):
    builder.add_read("replica", row_counts={builder.add_write([0]): 0})
    assert builder.find_kinds() == {"torn"}


def test_rejects_appends_against_real_time(builder):
    first_id = builder.add_write([3])
    builder.add_write([3])
    invoked, completed = builder.advance_time()
    builder.change_write(first_id, invoked=invoked, completed=completed)
    assert "reordered" in builder.find_kinds()


def test_rejects_snapshot_that_is_no_prefix(builder):
    first_id = builder.add_write([3])
    builder.add_write([4])
    builder.add_read("replica", excluded_ids=[first_id])
    assert builder.find_kinds() == {"reordered"}


def test_rejects_streams_with_opposite_orders(builder):
    first_id, second_id = builder.add_concurrent_writes([3, 4], [3, 4])
    builder.streams[4].reverse()
    builder.change_write(first_id, replaced_heads=[Head(3, 0, NO_TRANSACTION), Head(4, 1, second_id)])
    builder.change_write(second_id, replaced_heads=[Head(3, 1, first_id), Head(4, 0, NO_TRANSACTION)])
    assert builder.find_kinds() == {"reordered"}


def test_rejects_two_commits_at_one_position(builder):
    _, second_id = builder.add_concurrent_writes([3], [3])
    builder.change_write(second_id, replaced_heads=[Head(3, 0, NO_TRANSACTION)])
    assert builder.find_kinds() == {"diverged"}


def test_rejects_stale_writer_read(builder):
    builder.add_read("writer", excluded_ids=[builder.add_write([0])])
    assert builder.find_kinds() == {"stale_read"}


def test_rejects_stale_result_of_refused_write(builder):
    stale_head = builder.get_head(0)
    builder.add_write([0])
    builder.change_write(builder.add_write([0], Outcome.REFUSED, is_committed=False), replaced_heads=[stale_head])
    assert builder.find_kinds() == {"stale_read"}


def test_rejects_writer_behind_replica(builder):
    transaction_id = builder.add_write([0], Outcome.UNKNOWN)
    builder.add_read("replica")
    builder.add_read("writer", excluded_ids=[transaction_id])
    assert builder.find_kinds() == {"stale_read"}


def test_rejects_stale_read_after_waiting_for_lsn(builder):
    transaction_id = builder.add_write([0])
    builder.add_read("replica", excluded_ids=[transaction_id], awaited_id=transaction_id)
    assert builder.find_kinds() == {"stale_read"}


def test_rejects_long_fork(builder):
    first_id, second_id = builder.add_concurrent_writes([3], [4])
    builder.add_read("replica", excluded_ids=[first_id])
    builder.add_read("other replica", excluded_ids=[second_id])
    assert builder.find_kinds() == {"long_fork"}


def test_rejects_replica_moving_backward(builder):
    """Reads are grouped by server and not by connection, so a restart between the two changes nothing."""
    transaction_id = builder.add_write([0])
    builder.add_read("replica")
    builder.add_read("replica", excluded_ids=[transaction_id])
    assert builder.find_kinds() == {"moved_backward"}


def test_accepts_replica_behind_other_replica(builder):
    transaction_id = builder.add_write([0])
    builder.add_read("other replica")
    builder.add_read("replica", excluded_ids=[transaction_id])
    assert builder.find_kinds() == set()


def test_rejects_read_of_transaction_that_is_later_lost(builder):
    transaction_id = builder.add_write([3], Outcome.UNKNOWN)
    builder.add_read("replica")
    builder.remove_commit(transaction_id)
    builder.add_write([3])
    assert builder.find_kinds() == {"lost_read"}


def test_rejects_lost_commit_inside_pipeline(builder):
    builder.remove_commit(builder.add_pipeline([3], [3], [3])[1])
    assert builder.find_kinds() == {"lost"}


def test_rejects_pipelined_update_that_overwrote_another(builder):
    """Both computed the new head from the same version, and no result or read shows either position."""
    first_id, _ = builder.add_pipeline([3], [3])
    builder.streams[3].remove(first_id)
    assert builder.find_kinds() == {"torn"}


def test_rejects_pipelined_update_that_was_applied_twice(builder):
    builder.streams[3] += builder.add_pipeline([3])
    assert builder.find_kinds() == {"torn"}


def test_rejects_pipelined_transactions_with_opposite_orders(builder):
    first_id, second_id = builder.add_pipeline([3, 4], [3, 4])
    builder.streams[4].reverse()
    builder.add_read("replica", excluded_ids=[second_id])
    assert "diverged" in builder.find_kinds()


def test_rejects_pipelined_update_of_failed_transaction(builder):
    transaction_id, _ = builder.add_pipeline([3], [3])
    builder.change_write(transaction_id, outcome=Outcome.REFUSED)
    builder.committed_ids.remove(transaction_id)
    assert builder.find_kinds() == {"torn"}


def test_rejects_snapshot_with_only_later_transaction_of_pipeline(builder):
    first_id, _ = builder.add_pipeline([3], [4])
    builder.add_read("replica", excluded_ids=[first_id])
    assert builder.find_kinds() == {"reordered"}


def test_rejects_pipeline_that_appended_in_reverse_order(builder):
    first_id, second_id = builder.add_pipeline([3], [3])
    builder.streams[3].reverse()
    builder.change_write(first_id, replaced_heads=[Head(3, 1, second_id)])
    assert builder.find_kinds() == {"reordered"}


def test_rejects_unique_violation_against_transaction_that_is_later_lost(builder):
    builder.add_conflict(builder.add_write([0], Outcome.UNKNOWN, is_committed=False))
    assert builder.find_kinds() == {"lost_read"}


def test_rejects_deadlock_between_ordered_writers(builder):
    builder.history.errors.append(ServerError("writer", 1, "40P01", "deadlock detected"))
    assert builder.find_kinds() == {"unexpected_error"}


@pytest.mark.parametrize("access_path", ["scan", "index", "delete"])
@pytest.mark.parametrize("row_count", [0, BULK_ROW_COUNT - 1, BULK_ROW_COUNT + 10])
def test_rejects_bulk_load_with_missing_or_rolled_back_rows(builder, access_path, row_count):
    transaction_id = builder.add_bulk_write(Outcome.UNKNOWN)
    builder.add_bulk_read({transaction_id: row_count} if row_count else {}, access_path)
    assert builder.find_kinds() == {"torn"}


@pytest.mark.parametrize("outcome, expected_kind", [(Outcome.REFUSED, "resurrected"), (Outcome.UNKNOWN, "torn")])
def test_rejects_rows_of_uncommitted_bulk_load(builder, outcome, expected_kind):
    committed_id = builder.add_bulk_write()
    builder.add_bulk_read({committed_id: BULK_ROW_COUNT, builder.add_bulk_write(outcome, is_committed=False): 200})
    assert builder.find_kinds() == {expected_kind}


def test_rejects_bulk_load_that_is_visible_before_its_commit(builder):
    first_id, second_id = builder.add_bulk_write(), builder.add_bulk_write()
    builder.add_bulk_read({first_id: BULK_ROW_COUNT, second_id: BULK_ROW_COUNT}, excluded_ids=[second_id])
    assert builder.find_kinds() == {"torn"}


def test_rejects_index_with_entries_of_deleted_rows(builder):
    first_id, second_id = builder.add_bulk_write(), builder.add_bulk_write()
    builder.add_bulk_read({first_id: BULK_ROW_COUNT, second_id: BULK_ROW_COUNT}, "index")
    assert builder.find_kinds() == {"torn"}


def test_rejects_lost_bulk_load(builder):
    builder.remove_commit(builder.add_bulk_write())
    assert builder.find_kinds() == {"lost"}


def test_rejects_unsent_transaction(builder):
    builder.committed_ids.append(1000)
    assert builder.find_kinds() == {"phantom"}


@pytest.mark.parametrize(
    "requirement, sqlstates, expected_kinds",
    [
        (Requirement.AVAILABLE, ["57P03", ""], set()),
        (Requirement.AVAILABLE, ["57P03"], {"unavailable"}),
        (Requirement.UNINTERRUPTED, [""], set()),
        (Requirement.UNINTERRUPTED, ["57P03", ""], {"interrupted"}),
        (Requirement.REFUSING, ["57P03"], set()),
        (Requirement.REFUSING, ["57P03", ""], {"accepted"}),
        (Requirement.REFUSING, ["57014"], {"not_refused"}),
    ],
)
def test_checks_availability(builder, requirement, sqlstates, expected_kinds):
    start = builder.time
    for sqlstate in sqlstates:
        builder.add_write([], Outcome.REFUSED if sqlstate else Outcome.ACKNOWLEDGED, not sqlstate, sqlstate)
    builder.add_expectation(requirement, start)
    assert builder.find_kinds() == expected_kinds


@pytest.mark.parametrize(
    "time, sqlstate, node, expected_kinds",
    [
        (1.5, "53100", "storage-a3", set()),
        (2.5, "53100", "storage-a3", {"unexpected_error"}),
        (1.5, "53100", "storage-b1", {"unexpected_error"}),
        (1.5, "XX000", "storage-a3", {"unexpected_error"}),
    ],
)
def test_accepts_refusal_only_for_a_filled_disk(builder, time, sqlstate, node, expected_kinds):
    builder.history.full_disks.append(FullDisk("storage-a3", 1, 2))
    builder.history.errors.append(ServerError("writer", time, sqlstate, f"the disks of {node} are full"))
    assert builder.find_kinds() == expected_kinds


def test_rejects_internal_error(builder):
    builder.history.errors.append(ServerError("writer", 1, "XX000", "internal error"))
    assert builder.find_kinds() == {"unexpected_error"}


def test_measures_longest_pause(builder):
    start = builder.time
    builder.time += 5
    builder.add_write([])
    builder.add_expectation(Requirement.AVAILABLE, start)
    assert measure_pauses(builder.history) == {"test": 7}


def test_saves_and_loads_history(builder, tmp_path):
    builder.add_final_read()
    builder.add_expectation(Requirement.AVAILABLE, 0)
    save_history(builder.history, tmp_path / "history.jsonl.gz")
    assert load_history(tmp_path / "history.jsonl.gz") == builder.history


@pytest.mark.parametrize(
    "target_index, restored_indexes, entry_indexes, expected_kinds",
    [
        (1, [0, 1], [0, 1], set()),
        (1, [0], [0], {"not_restored"}),
        (0, [0, 1], [0, 1], {"restored_later"}),
        (0, [0], [0, 1], {"restored_later", "torn"}),
    ],
)
def test_compares_a_restore_with_its_target_time(target_index, restored_indexes, entry_indexes, expected_kinds):
    builder = HistoryBuilder()
    ids = [builder.add_write([stream]) for stream in range(3)]
    excluded_ids = [ids[index] for index in range(3) if index not in restored_indexes]
    builder.add_read("restore", excluded_ids, row_counts={ids[index]: ROW_COUNT for index in entry_indexes})
    builder.history.restores.append(Restore("restore", builder.history.transactions[target_index].completed + 0.5))
    assert builder.find_kinds() == expected_kinds
