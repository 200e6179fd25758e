"""A table of incompressible rows, and uniform updates of it."""

import contextlib
import multiprocessing
import os
import random
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Event

import psycopg

# Two rows fill one 8 KiB leaf.
ROW_BYTES = 4096
PAYLOAD_BYTES = 4030
ROWS_PER_COPY = 4096
ROWS_PER_TRANSACTION = 20
CONNECTION_COUNT = 8
LOAD_PROCESS_COUNT = 8
# The start and end of a commit, on the monotonic clock.
Commit = tuple[float, float]


def load_row_range(dsn: str, first_row: int, end_row: int) -> None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        for begin in range(first_row, end_row, ROWS_PER_COPY):
            with connection.cursor().copy("COPY blobs FROM STDIN") as stream:
                for row in range(begin, min(begin + ROWS_PER_COPY, end_row)):
                    stream.write(f"{row}\t0\t\\\\x{os.urandom(PAYLOAD_BYTES).hex()}\n")


def load_blobs(dsn: str, row_count: int) -> None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("CREATE TABLE blobs (id bigint PRIMARY KEY, counter bigint, payload bytea)")
    bounds = [row_count * index // LOAD_PROCESS_COUNT for index in range(LOAD_PROCESS_COUNT + 1)]
    with multiprocessing.Pool(LOAD_PROCESS_COUNT) as pool:
        pool.starmap(load_row_range, [(dsn, begin, end) for begin, end in zip(bounds, bounds[1:])])
        pool.close()
        pool.join()


def run_updates(dsn: str, row_count: int, row_rate: float, stop_event: Event, pipe: Connection) -> None:
    statement = f"UPDATE blobs SET counter = counter + 1 WHERE id IN ({', '.join(['%s'] * ROWS_PER_TRANSACTION)})"
    interval_s = ROWS_PER_TRANSACTION / row_rate
    commits: list[Commit] = []
    with psycopg.connect(dsn, autocommit=True) as connection:
        next_time = time.monotonic() + random.random() * interval_s
        while not stop_event.is_set() and not connection.broken:
            time.sleep(max(0, next_time - time.monotonic()))
            row_ids = sorted(random.sample(range(row_count), ROWS_PER_TRANSACTION))
            start_time = time.monotonic()
            next_time = max(next_time + interval_s, start_time - 0.1)
            try:
                connection.execute(statement, row_ids, prepare=True)
                commits.append((start_time, time.monotonic()))
            except psycopg.Error:  # Writes are refused while the segment has three copies.
                next_time = time.monotonic() + 0.05
    pipe.send(commits)


@contextlib.contextmanager
def update_blobs(dsn: str, row_count: int, row_rate: float) -> Iterator[list[Commit]]:
    """Updates `row_rate` rows a second during the block, and then fills the list. With 0, does nothing."""
    commits: list[Commit] = []
    stop_event = multiprocessing.Event()
    # With threads, the latencies would include the waits for the interpreter's lock.
    pipes = [multiprocessing.Pipe(duplex=False) for _ in range(CONNECTION_COUNT if row_rate else 0)]
    arguments = (dsn, row_count, row_rate / CONNECTION_COUNT, stop_event)
    processes = [multiprocessing.Process(target=run_updates, args=(*arguments, pipe)) for _, pipe in pipes]
    for process in processes:
        process.start()
    try:
        yield commits
    finally:
        stop_event.set()
        deadline = time.monotonic() + 40
        for (pipe, _), process in zip(pipes, processes):
            if pipe.poll(max(0, deadline - time.monotonic())):
                commits += pipe.recv()
            process.kill()
            process.join()


def summarize_commits(commits: list[Commit], begin_time: float, end_time: float) -> tuple[float, float]:
    """Returns the row rate and the p99 in ms of the commits that ended in the interval."""
    latencies = sorted(end - start for start, end in commits if begin_time <= end <= end_time) or [float("nan")]
    return len(latencies) * ROWS_PER_TRANSACTION / (end_time - begin_time), 1e3 * latencies[len(latencies) * 99 // 100]
