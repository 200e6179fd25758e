"""A thin libpq client that reduces each response to what must be equal on Hexad and on PostgreSQL."""

import dataclasses
import select
import time

import psycopg
from psycopg import pq


@dataclasses.dataclass
class Response:
    sql_state: str | None = None
    constraint_name: str | None = None
    command_tag: str | None = None
    columns: list = dataclasses.field(default_factory=list)  # (name, type OID, type modifier)
    rows: list = dataclasses.field(default_factory=list)
    transaction_status: int = 0
    message: str | None = dataclasses.field(default=None, compare=False)


def decode_text(value):
    return None if value is None else bytes(value).decode()


class SqlClient:
    def __init__(self, dsn):
        self.connection = psycopg.connect(dsn, autocommit=True, client_encoding="UTF8")
        self.connection.add_notice_handler(lambda notice: None)
        self.libpq = self.connection.pgconn
        self.statement_names = {}
        self.pipeline_names = {}

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.connection.close()

    def send_query(self, text):
        self.libpq.send_query(text.encode())
        self.flush_output()

    def flush_output(self):
        while self.libpq.flush():
            select.select([], [self.libpq.socket], [])

    def wait_for_response(self, timeout_s):
        """Returns whether the response began to arrive within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while self.libpq.is_busy():
            if not select.select([self.libpq.socket], [], [], max(0, deadline - time.monotonic()))[0]:
                return False
            self.libpq.consume_input()
        return True

    def receive_response(self, copy_data=""):
        """Returns the last result of the query. The lines of a COPY TO become its rows."""
        last_result, copied_rows = None, []
        while result := self.libpq.get_result():
            last_result = result
            if result.status == pq.ExecStatus.COPY_IN:
                self.libpq.put_copy_data(copy_data.encode())
                self.libpq.put_copy_end()
                self.flush_output()
            while result.status == pq.ExecStatus.COPY_OUT and (line := self.libpq.get_copy_data(0))[0] > 0:
                copied_rows.append((decode_text(line[1]),))
        response = self.convert_result(last_result)
        if response.sql_state is None:
            response.rows += copied_rows
        return response

    def execute_query(self, text, copy_data=""):
        self.send_query(text)
        return self.receive_response(copy_data)

    def execute_checked(self, text):
        response = self.execute_query(text)
        assert response.sql_state is None, f"{text}: {response.message}"
        return response.rows

    def execute_prepared(self, text, parameters):
        """Prepares `text` once, with untyped parameters. On success, their types are appended to the columns."""
        # A literal is read in the time zone of the last planning, and the servers plan again at different moments.
        key = text, self.libpq.parameter_status(b"TimeZone")
        if key not in self.statement_names:
            name = f"statement_{len(self.statement_names)}".encode()
            result = self.libpq.prepare(name, text.encode())
            if result.status != pq.ExecStatus.COMMAND_OK:
                return self.convert_result(result)
            description = self.libpq.describe_prepared(name)
            self.statement_names[key] = name, [description.param_type(index) for index in range(description.nparams)]
        name, types = self.statement_names[key]
        values = [None if value is None else value.encode() for value in parameters]
        response = self.convert_result(self.libpq.exec_prepared(name, values))
        if response.sql_state is None:
            response.columns += [("$", oid, -1) for oid in types]
        return response

    def prepare_for_pipelines(self, text):
        if text not in self.pipeline_names:
            self.pipeline_names[text] = f"pipelined_{len(self.pipeline_names)}".encode()
            assert self.libpq.prepare(self.pipeline_names[text], text.encode()).status == pq.ExecStatus.COMMAND_OK

    def execute_pipeline(self, statements):
        """Sends (text, parameters) pairs and one Sync together. Returns the responses up to the first error."""
        for text, _ in statements:
            self.prepare_for_pipelines(text)
        self.libpq.enter_pipeline_mode()
        for text, parameters in statements:
            self.libpq.send_query_prepared(self.pipeline_names[text], [str(value).encode() for value in parameters])
        self.libpq.pipeline_sync()
        self.flush_output()
        results = []
        while (result := self.libpq.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
            if result is not None and result.status != pq.ExecStatus.PIPELINE_ABORTED:
                results.append(result)
        self.libpq.exit_pipeline_mode()
        return [self.convert_result(result) for result in results]

    def convert_result(self, result):
        rows, fields = range(result.ntuples), range(result.nfields)
        return Response(
            sql_state=decode_text(result.error_field(pq.DiagnosticField.SQLSTATE)),
            constraint_name=decode_text(result.error_field(pq.DiagnosticField.CONSTRAINT_NAME)),
            command_tag=decode_text(result.command_status),
            columns=[(decode_text(result.fname(field)), result.ftype(field), result.fmod(field)) for field in fields],
            rows=[tuple(decode_text(result.get_value(row, field)) for field in fields) for row in rows],
            transaction_status=self.libpq.transaction_status,
            message=decode_text(result.error_message),
        )


def create_reference_database(postgres_dsn):
    """Returns the DSN of a PostgreSQL database with Hexad's encoding, collation and default time zone."""
    with SqlClient(postgres_dsn) as client:
        if not client.execute_checked("SELECT 1 FROM pg_database WHERE datname = 'reference'"):
            client.execute_checked("CREATE DATABASE reference TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C'")
            client.execute_checked("ALTER DATABASE reference SET TimeZone = 'UTC'")
    return psycopg.conninfo.make_conninfo(postgres_dsn, dbname="reference")
