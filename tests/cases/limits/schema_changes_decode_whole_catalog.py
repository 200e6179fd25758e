"""DROP TABLE, DROP INDEX and adding a foreign key decode the whole catalog, so bulk changes are quadratic.

The control has the small number of other tables in both measurements.
"""
# xfail: known issue
import time

from cases.support.script import print_log
from cases.support.sql_sessions import run_case, start_cluster

SMALL_TABLE_COUNT = 200
LARGE_TABLE_COUNT = 3000
CHANGED_TABLE_COUNT = 40
MAX_RATIO = 4
STATEMENTS = {
    "ADD FOREIGN KEY": "ALTER TABLE changed_{0} ADD FOREIGN KEY (parent) REFERENCES parents",
    "DROP INDEX": "DROP INDEX changed_{0}_parent_idx",
    "DROP TABLE": "DROP TABLE changed_{0}",
}


def create_other_tables(connection, numbers):
    for number in numbers:
        connection.execute(f"CREATE TABLE other_{number} (id serial PRIMARY KEY, code text UNIQUE, amount numeric)")


def measure_statements(connection):
    """Returns the median duration of each statement, in a transaction so that no commit is included."""
    durations_ms = {}
    with connection.transaction():
        for number in range(CHANGED_TABLE_COUNT):
            connection.execute(f"CREATE TABLE changed_{number} (id serial PRIMARY KEY, parent int, note text)")
            connection.execute(f"CREATE INDEX ON changed_{number} (parent)")
        for name, statement in STATEMENTS.items():
            samples = []
            for number in range(CHANGED_TABLE_COUNT):
                start_time = time.monotonic()
                connection.execute(statement.format(number))
                samples.append(1000 * (time.monotonic() - start_time))
            durations_ms[name] = round(sorted(samples)[len(samples) // 2], 1)
    print_log(durations_ms)
    return durations_ms


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE parents (id int PRIMARY KEY)")
        create_other_tables(connection, range(SMALL_TABLE_COUNT))
        small_ms = measure_statements(connection)
        if not is_control:
            create_other_tables(connection, range(SMALL_TABLE_COUNT, LARGE_TABLE_COUNT))
        large_ms = measure_statements(connection)
        slow_statements = [f"{name} {small_ms[name]} to {large_ms[name]} ms" for name in STATEMENTS
                           if large_ms[name] > MAX_RATIO * max(small_ms[name], 1)]
        return "unrelated tables slow down " + ", ".join(slow_statements) if slow_statements else None


run_case(find_fault)
