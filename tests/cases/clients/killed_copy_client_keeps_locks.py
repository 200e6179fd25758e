#!/usr/bin/python3
"""A client is killed while its COPY waits for a lock with full socket buffers. Its other locks stay held.

The control sends only one row, so the socket buffers have space and the client's FIN reaches the server.
"""
import concurrent.futures
import itertools
import multiprocessing
import time

import psycopg

import harness

# Above the 30 s that docs/clients.md allows even for a vanished host.
RELEASE_TIMEOUT_S = 45


def run_client(dsn, table_name, is_control):
    connection = psycopg.connect(dsn)
    connection.pgconn.nonblocking = 0
    connection.execute(f"UPDATE {table_name} SET note = 'locked' WHERE id = 1")
    with connection.cursor().copy(f"COPY {table_name} FROM STDIN") as copy:
        copy.write("2\tblocked\n")
        for row_id in range(3, 3 if is_control else 30_000):
            copy.write(f"{row_id}\t{'x' * 1000}\n")


def measure_lock_release(cluster, table_name, dsn, is_control):
    """Returns the seconds from SIGKILL until row 1 is unlocked, or None after RELEASE_TIMEOUT_S."""
    observer, blocker = cluster.open_connection(), cluster.open_connection()
    blocker.execute(f"BEGIN; INSERT INTO {table_name} VALUES (2, '')")
    client = multiprocessing.get_context("spawn").Process(target=run_client, args=(dsn, table_name, is_control))
    client.start()
    try:
        waiter_query = f"SELECT pid FROM pg_stat_activity WHERE blocking_pid = {blocker.info.backend_pid}"
        if not harness.wait_until(lambda: observer.execute(waiter_query).fetchall(), 20):
            raise harness.SetupError("COPY did not wait for the lock of row 2")
        time.sleep(2)
    finally:
        client.kill()
        client.join()
    kill_time = time.monotonic()
    lock_query = f"SELECT id FROM {table_name} WHERE id = 1 FOR UPDATE NOWAIT"
    is_released = harness.wait_until(
        lambda: harness.run_statement(observer, lock_query) == [(1,)], RELEASE_TIMEOUT_S, 0.1
    )
    return round(time.monotonic() - kill_time, 1) if is_released else None


def find_fault(binary, is_control):
    with harness.start_cluster(binary, cache_size="128MiB") as cluster:
        dsns = {}
        for route, timeout_ms in itertools.product(["direct", "proxy"], [0, 8000]):
            dsn = cluster.format_dsn("--proxy") if route == "proxy" else cluster.format_dsn()
            name = f"{route}_tcp_user_timeout_{timeout_ms}"
            dsns[name] = psycopg.conninfo.make_conninfo(dsn, tcp_user_timeout=timeout_ms)
            cluster.open_connection().execute(
                f"CREATE TABLE {name} (id int PRIMARY KEY, note text); INSERT INTO {name} VALUES (1, '')"
            )
        with concurrent.futures.ThreadPoolExecutor(len(dsns)) as executor:
            futures = {
                name: executor.submit(measure_lock_release, cluster, name, dsn, is_control)
                for name, dsn in dsns.items()
            }
        durations = {name: future.result() for name, future in futures.items()}
    print(f"seconds until the lock was released: {durations}")
    if locked_names := [name for name, duration_s in durations.items() if duration_s is None]:
        return f"expected the lock's release about 1 s after SIGKILL, got none in {RELEASE_TIMEOUT_S} s: {locked_names}"
    return None


if __name__ == "__main__":
    harness.run_case(find_fault)
