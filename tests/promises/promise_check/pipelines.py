"""Transactions of prepared single-row statements, whose locks are deferred, on the heads that other writers update."""

import itertools
import random
import time

from . import statements
from .connection import Call, Connection, Reply
from .history import LOCKED_STREAM, Transaction
from .recorder import PendingTransaction, Recorder

_HOT_STREAM_COUNT = 3
_STYLE_WEIGHTS = {"pipelined": 6, "pipelined_returning": 1, "pipelined_select": 1}


def draw_transaction(recorder: Recorder, generator: random.Random) -> tuple[PendingTransaction, list[Call]]:
    """Rows are updated in the order in which the other writers lock them, so a deadlock is a violation."""
    [style] = generator.choices(list(_STYLE_WEIGHTS), list(_STYLE_WEIGHTS.values()))
    candidates = range(generator.choice([_HOT_STREAM_COUNT, LOCKED_STREAM]))
    streams = sorted(generator.sample(candidates, generator.randint(1, 3)))
    pending = recorder.begin_transaction(style, streams, generator.randint(1, 3))
    pending.returns_heads = style != "pipelined"
    row_ids = [row_id for stream in streams for row_id in statements.list_head_row_ids(stream)]
    update = statements.UPDATE_HEAD_ROW_RETURNING if style == "pipelined_returning" else statements.UPDATE_HEAD_ROW
    calls = [Call(update, (row_id, pending.id)) for row_id in row_ids]
    if style == "pipelined_select":
        calls += [Call(statements.SELECT_REPLACED_HEAD_ROW, (row_id,)) for row_id in row_ids]
    for part in range(pending.row_count):
        insert = Call(statements.INSERT_ENTRY, statements.generate_entry(pending.id, part))
        calls.insert(generator.randint(0, len(calls)), insert)
    return pending, calls


def prepare_calls(recorder: Recorder, connection: Connection, calls: list[Call]) -> bool:
    for statement in {call.statement for call in calls}:
        if (reply := connection.prepare(statement)).message:
            recorder.record_error(connection, reply)
            return False
    return True


def record_reply(recorder: Recorder, connection: Connection, pending: PendingTransaction, reply: Reply) -> None:
    recorder.record_error(connection, reply)
    recorder.collect_heads(connection, pending, reply, rows_per_result=1)
    if not set(reply.row_counts) <= {None, 1}:
        recorder.record_violation("P3", "wrong_result", f"{pending} has the row counts {reply.row_counts}")


def run_pipeline(recorder: Recorder, connection: Connection, generator: random.Random) -> Transaction | None:
    """Returns the last transaction, or None if a statement could not be prepared.

    Only the last has BEGIN and COMMIT, because a failed transaction block would also fail those that follow it.
    """
    drawn = [draw_transaction(recorder, generator) for _ in range(generator.choice([1, 1, 2, 4, 8]))]
    for (earlier, _), (later, _) in itertools.pairwise(drawn):
        later.predecessor_id = earlier.id
    pipeline = [calls for _, calls in drawn]
    if generator.random() < 0.7:
        pipeline[-1] = [Call("BEGIN"), *pipeline[-1], Call("COMMIT")]
    if not prepare_calls(recorder, connection, [call for calls in pipeline for call in calls]):
        return None
    invoked = time.monotonic()
    for (pending, _), reply in zip(drawn, connection.execute_pipeline(pipeline), strict=True):
        pending.invoked = invoked
        record_reply(recorder, connection, pending, reply)
        transaction = recorder.end_transaction(connection, pending, reply, is_commit_sent=True)
    connection.roll_back()
    return transaction


def run_with_deferred_locks(recorder: Recorder, connection: Connection, generator: random.Random) -> Transaction | None:
    """As run_pipeline, for one transaction with a round trip for each statement."""
    pending, calls = draw_transaction(recorder, generator)
    pending.style = pending.style.replace("pipelined", "deferred")
    calls = [Call("BEGIN"), Call("SET LOCAL hexad.defer_locks = on"), *calls, Call("COMMIT")]
    if not prepare_calls(recorder, connection, calls):
        return None
    pending.invoked = time.monotonic()
    for call in calls:
        [reply] = connection.execute_pipeline([[call]])
        record_reply(recorder, connection, pending, reply)
        if reply.message:
            break
    transaction = recorder.end_transaction(connection, pending, reply, is_commit_sent=call is calls[-1])
    connection.roll_back()
    return transaction
