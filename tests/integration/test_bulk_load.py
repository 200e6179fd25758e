"""Large insertions and index builds write pages before they commit. None may show, or leak, unless they do commit."""

import concurrent.futures
import contextlib
import random
import threading

import psycopg

from harness import wait_until

# With the cache below, many times the size from which an insertion's leaves are written early.
BATCH_ROW_COUNT = 4000
CACHE_SIZE = "8MiB"
LOADER_COUNT = 3
CRASH_COUNT = 3
SCHEMA = "CREATE TABLE items (batch int, number int, code bigint UNIQUE, padding text, PRIMARY KEY (batch, number))"


class BulkWorkload:
    """Batch n is the rows (n, 0), (n, 2), ... Other clients insert and delete odd numbers in the batches' ranges."""

    def __init__(self, cluster):
        self.stop_event = threading.Event()
        self.committed_batches, self.rolled_back_batches, self.started_batches = set(), set(), [0]
        self.executor = concurrent.futures.ThreadPoolExecutor(LOADER_COUNT + 3)
        steps = [self.load_batch] * LOADER_COUNT + [self.change_odd_row, self.rebuild_index]
        jobs = [(cluster.dsn, step) for step in steps] + [(cluster.get_server_dsn("server-b1"), self.check_batch)]
        self.futures = [self.executor.submit(self.repeat_step, *job, seed) for seed, job in enumerate(jobs)]

    def repeat_step(self, dsn, step, seed):
        generator = random.Random(seed)
        while not self.stop_event.wait(0.05):
            # An operational error is a server that is down, or a deadlock. Any other error fails the test.
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(dsn, autocommit=True) as connection:
                while not self.stop_event.wait(0.02):
                    step(connection, generator)

    def load_batch(self, connection, generator):
        batch = generator.randrange(1, 2**31)
        self.started_batches.append(batch)
        should_commit = generator.random() < 0.7
        indexes = list(range(BATCH_ROW_COUNT))
        if generator.random() < 0.3:
            generator.shuffle(indexes)
        with connection.transaction(force_rollback=not should_commit):
            for is_kept in [False] * generator.randrange(2) + [True]:
                with connection.transaction(force_rollback=not is_kept):
                    with connection.cursor().copy("COPY items FROM STDIN") as copy:
                        copy.write("".join(f"{batch}\t{2 * index}\t{batch * BATCH_ROW_COUNT + index}\t{'x' * 100}\n"
                                           for index in indexes))
            if generator.random() < 0.2:
                connection.execute("UPDATE items SET padding = '' WHERE batch = %s AND number = 100", [batch])
        (self.committed_batches if should_commit else self.rolled_back_batches).add(batch)

    def change_odd_row(self, connection, generator):
        key = [generator.choice(self.started_batches[-20:]), 2 * generator.randrange(-1, BATCH_ROW_COUNT) + 1]
        connection.execute("INSERT INTO items (batch, number) VALUES (%s, %s) ON CONFLICT DO NOTHING", key)
        if generator.random() < 0.5:
            connection.execute("DELETE FROM items WHERE batch = %s AND number = %s", key)

    def rebuild_index(self, connection, generator):
        with connection.transaction(force_rollback=generator.random() < 0.5):
            connection.execute("DROP INDEX IF EXISTS by_number; CREATE INDEX by_number ON items (number)")
        self.stop_event.wait(1)

    def check_batch(self, connection, generator):
        assert count_batch_rows(connection, generator.choice(self.started_batches[-5:])) in (0, BATCH_ROW_COUNT)

    def wait_for_batches(self, batch_count):
        target_count = len(self.committed_batches) + batch_count

        def has_progressed():
            for future in self.futures:
                if future.done():
                    future.result()
            return len(self.committed_batches) >= target_count

        wait_until(has_progressed, "batches are committed")

    def stop_threads(self):
        self.stop_event.set()
        for future in self.futures:
            future.result()


def count_batch_rows(connection, batch):
    return connection.execute("SELECT count(code) FROM items WHERE batch = %s", [batch]).fetchone()[0]


def test_bulk_writes_are_atomic_across_crashes(create_cluster):
    cluster = create_cluster(cache_size=CACHE_SIZE)
    cluster.open_connection().execute(SCHEMA)
    replica = cluster.open_connection("server-b1")
    wait_until(lambda: replica.execute("SELECT 1 FROM pg_tables WHERE tablename = 'items'").fetchone(), "it replicates")
    workload = BulkWorkload(cluster)
    try:
        for _ in range(CRASH_COUNT):
            workload.wait_for_batches(8)
            cluster.kill_processes("writer")
            cluster.start_processes("server")
        workload.wait_for_batches(8)
    finally:
        workload.stop_threads()

    cluster.verify_copies()
    with cluster.open_connection() as connection:
        row_counts = {batch: count_batch_rows(connection, batch) for batch in workload.started_batches}
        assert set(row_counts.values()) == {0, BATCH_ROW_COUNT}
        present_batches = {batch for batch, row_count in row_counts.items() if row_count > 0}
        assert workload.committed_batches <= present_batches and not workload.rolled_back_batches & present_batches
        index_counts = [connection.execute(f"SELECT count(*) FROM items WHERE {condition}").fetchone()[0]
                        for condition in ("code >= 0", "number = 100")]
        assert index_counts == [BATCH_ROW_COUNT * len(present_batches), len(present_batches)]
