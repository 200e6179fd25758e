"""A small cluster for the cases that use psycopg."""
import psycopg

from . import script
from .local_cluster import LocalCluster, format_up_arguments

DEFAULT_SETTINGS = {"storage.redo_memory": "128MiB", "server.session_thread_count": 2, "server.read_thread_count": 1}


class Cluster(LocalCluster):
    def open_connection(self, **options):
        return super().open_connection(connect_timeout=20, **options)


def start_cluster(binary, replica_count=0, cache_size="64MiB", settings=None):
    """Returns a context manager for a cluster with two storage nodes in each site."""
    pairs = [f"{key}={value}" for key, value in (DEFAULT_SETTINGS | (settings or {})).items()]
    return Cluster(format_up_arguments(pairs, nodes_per_site=2, replicas=replica_count, cache_size=cache_size), binary)


def wait_until(predicate, timeout, interval=0.02):
    return script.wait_until(predicate, timeout, interval)


def run_statement(connection, text, parameters=None):
    """Returns the rows, the command tag, or the error's SQLSTATE and message."""
    try:
        cursor = connection.execute(text, parameters)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error).splitlines()[0]}"


def copy_rows(connection, table_name, row_count, format_row, batch_row_count):
    """Loads the COPY lines `format_row(0..row_count-1)` in transactions of `batch_row_count` rows."""
    for start in range(0, row_count, batch_row_count):
        with connection.cursor().copy(f"COPY {table_name} FROM STDIN") as copy:
            copy.write("".join(map(format_row, range(start, min(start + batch_row_count, row_count)))))


def run_case(find_fault):
    """Calls `find_fault(binary, is_control)`."""
    script.run_case(lambda is_control: find_fault(script.get_binary(), is_control))
