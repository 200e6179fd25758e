"""Sends a statement, or a transaction, by each path that the protocol offers."""

import contextlib
import dataclasses
import enum

from harness.protocol_client import (SYNC, ProtocolClient, decode_row, encode_bind, encode_execute, encode_message,
                                     encode_parse, encode_query)
from sql_generator import Statement

FLUSH = encode_message(b"H")
PORTAL_ROW_LIMIT = 2
BIND_COMPLETE, COMMAND_COMPLETE, PORTAL_SUSPENDED, ERROR_RESPONSE, READY_FOR_QUERY = b"2", b"C", b"s", b"E", b"Z"


class ExecutionPath(enum.Enum):
    QUERY_STRING = enum.auto()
    # Bind and Execute of a named statement, in one packet.
    PREPARED = enum.auto()
    # Execute is sent after BindComplete has arrived.
    SEPARATE_PACKETS = enum.auto()
    ROW_LIMIT = enum.auto()
    # The remaining paths apply to a whole transaction.
    PIPELINE = enum.auto()
    DEFERRED_LOCKS = enum.auto()
    # A write is bound before the preceding CREATE INDEX or TRUNCATE is executed.
    EARLY_BIND = enum.auto()


STATEMENT_PATHS = list(ExecutionPath)[:4]


@dataclasses.dataclass
class Outcome:
    # (command tag, rows) for each statement that has completed.
    results: list = dataclasses.field(default_factory=list)
    sql_state: str | None = None
    message: str = dataclasses.field(default="", compare=False)
    # In PostgreSQL, the internal query of a foreign key that has failed.
    error_context: str = dataclasses.field(default="", compare=False)


def is_schema_change(statement):
    return statement.marked_text.startswith(("ALTER", "CREATE", "DROP", "TRUNCATE"))


class PathClient(ProtocolClient):
    def __init__(self, options):
        super().__init__(options)
        self.statement_names = {}
        self.prepared_count = 0
        self.pending_rows = []

    def read_until(self, outcome, *final_kinds):
        """Adds messages to `outcome`, and returns the kind of the last, which is one of `final_kinds`."""
        while True:
            kind, payload = self.read_message()
            if kind == b"D":
                self.pending_rows.append(decode_row(payload))
            elif kind == COMMAND_COMPLETE:
                outcome.results.append((payload[:-1].decode(), self.pending_rows))
                self.pending_rows = []
            elif kind == ERROR_RESPONSE:
                fields = {field[:1]: field[1:] for field in payload.decode().split("\0")}
                outcome.sql_state, outcome.message = fields["C"], fields["M"]
                outcome.error_context, self.pending_rows = fields.get("W", ""), []
            if kind in final_kinds:
                return kind

    def exchange_messages(self, *messages):
        outcome = Outcome()
        self.send_messages(*messages)
        self.read_until(outcome, READY_FOR_QUERY)
        return outcome

    def encode_prepared_bind(self, statement, may_prepare=True):
        """Returns a Bind of the named statement, or else a Parse and a Bind of the unnamed one."""
        text, parameters = statement.extract_parameters()
        if text not in self.statement_names and may_prepare:
            self.prepared_count += 1
            name = f"statement_{self.prepared_count}"
            outcome = self.exchange_messages(encode_parse(name, text), SYNC)
            if outcome.sql_state:
                raise PreparationError(outcome)
            self.statement_names[text] = name
        if text in self.statement_names:
            return encode_bind("", self.statement_names[text], parameters)
        return encode_unnamed_bind(statement)

    def execute_statement(self, statement, path):
        if path == ExecutionPath.QUERY_STRING:
            return self.exchange_messages(encode_query(statement.get_text()))
        if path == ExecutionPath.PREPARED:
            try:
                return self.exchange_messages(self.encode_prepared_bind(statement), encode_execute(""), SYNC)
            except PreparationError as error:
                return error.outcome
        outcome = Outcome()
        self.send_messages(encode_unnamed_bind(statement))
        if path == ExecutionPath.SEPARATE_PACKETS:
            self.send_messages(FLUSH)
            self.read_until(outcome, BIND_COMPLETE, ERROR_RESPONSE)
            self.send_messages(encode_execute(""))
        else:
            kind = PORTAL_SUSPENDED
            while kind == PORTAL_SUSPENDED:
                self.send_messages(encode_execute("", PORTAL_ROW_LIMIT), FLUSH)
                kind = self.read_until(outcome, PORTAL_SUSPENDED, COMMAND_COMPLETE, ERROR_RESPONSE)
        self.send_messages(SYNC)
        self.read_until(outcome, READY_FOR_QUERY)
        return outcome

    def execute_pipeline(self, statements):
        messages = []
        for statement in statements:
            with contextlib.suppress(PreparationError):
                self.encode_prepared_bind(statement, may_prepare=not any(map(is_schema_change, statements)))
            messages += [self.encode_prepared_bind(statement, may_prepare=False), encode_execute("")]
        return self.exchange_messages(*messages, SYNC)

    def execute_with_early_binds(self, statements):
        messages, is_bound = [], False
        for statement, successor in zip(statements, [*statements[1:], Statement("")]):
            if is_bound:
                messages.append(encode_execute("early"))
                is_bound = False
                continue
            is_bound = successor.marked_text.startswith(("INSERT", "UPDATE", "DELETE", "WITH w AS")) \
                and statement.marked_text.startswith(("CREATE INDEX", "CREATE UNIQUE INDEX", "TRUNCATE"))
            if is_bound:
                messages += [encode_message(b"C", b"Pearly\0"), encode_unnamed_bind(successor, "early")]
            messages += [encode_unnamed_bind(statement), encode_execute("")]
        return self.exchange_messages(*messages, SYNC)

    def execute_transaction(self, statements, path):
        """Commits `statements`, or stops at the first error. A single one needs no block, unless locks are deferred."""
        if path == ExecutionPath.PIPELINE:
            return self.execute_pipeline(statements)
        if path == ExecutionPath.EARLY_BIND:
            return self.execute_with_early_binds(statements)
        if len(statements) == 1 and path != ExecutionPath.DEFERRED_LOCKS:
            return self.execute_statement(statements[0], path)
        if path == ExecutionPath.DEFERRED_LOCKS:
            # PostgreSQL takes it for a custom setting.
            self.run_query("SET hexad.defer_locks = on")
            path = ExecutionPath.PREPARED
        self.run_query("BEGIN")
        results = []
        for statement in statements:
            outcome = self.execute_statement(statement, path)
            results += outcome.results
            if outcome.sql_state:
                self.run_query("ROLLBACK")
                break
        else:
            outcome = self.exchange_messages(encode_query("COMMIT"))
        return dataclasses.replace(outcome, results=results)


class PreparationError(Exception):
    def __init__(self, outcome):
        super().__init__(outcome.message)
        self.outcome = outcome


def encode_unnamed_bind(statement, portal=""):
    text, parameters = statement.extract_parameters()
    return encode_parse("", text) + encode_bind(portal, "", parameters)
