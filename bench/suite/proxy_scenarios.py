"""What the session proxy adds to a commit and to a failover."""

import contextlib
import datetime
import itertools
import re
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import Cluster, wait_until
from psycopg.conninfo import conninfo_to_dict

from .context import Context, check_answer
from .results import Result

FAILOVER_COUNT = 3
OPENING_PATTERN = re.compile(r"^(\S+) info the database is open for writing", re.MULTILINE)


def measure_lone_commits(context: Context, cluster: Cluster) -> Result:
    """Alternates the routes for each commit, so that both see the same machine."""
    latencies_ms: dict[str, list[float]] = {"direct": [], "proxy": []}
    keys = itertools.count()
    with cluster.open_connection() as direct, psycopg.connect(cluster.format_dsn("--proxy"), autocommit=True) as proxy:
        direct.execute("CREATE TABLE lone (k bigint PRIMARY KEY)")
        end_time = time.monotonic() + context.duration_s
        while time.monotonic() < end_time:
            for route, connection in (("direct", direct), ("proxy", proxy)):
                start_time = time.monotonic()
                connection.execute("INSERT INTO lone VALUES (%s)", [next(keys)], prepare=True)
                latencies_ms[route].append((time.monotonic() - start_time) * 1000)
        check_answer("the row count", direct.execute("SELECT count(*) FROM lone").fetchone(), (next(keys),))
    direct_ms, proxy_ms = (statistics.median(values) for values in latencies_ms.values())
    return Result("lone commit", {"direct_p50_ms": direct_ms, "proxy_p50_ms": proxy_ms},
                  f"p50 {direct_ms:.2f} direct, {proxy_ms:.2f} through the proxy: {proxy_ms - direct_ms:+.2f} ms")


def commit_continuously(dsn: str, commit_times: dict[int, float], end_event: threading.Event) -> None:
    """A driver that knows one address, and has no timeouts or keepalives. It records each acknowledged key."""
    options = {name: conninfo_to_dict(dsn)[name] for name in ("host", "port", "user", "password", "dbname")}
    keys = itertools.count()
    while not end_event.is_set():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(autocommit=True, **options) as connection:
            while not end_event.is_set():
                connection.execute("INSERT INTO failovers VALUES (%s)", [key := next(keys)])
                commit_times[key] = time.time()


def measure_resumption(cluster: Cluster, action: str) -> Result:
    with cluster.open_connection() as connection:
        connection.execute("DROP TABLE IF EXISTS failovers; CREATE TABLE failovers (k bigint PRIMARY KEY)")
    commit_times: dict[int, float] = {}
    delays_ms, end_event = [], threading.Event()

    def wait_for_commit_after(unix_time: float) -> float:
        return min(wait_until(lambda: [item for item in list(commit_times.values()) if item > unix_time], "a commit"))

    with ThreadPoolExecutor(1) as executor:
        client = executor.submit(commit_continuously, cluster.format_dsn("--proxy"), commit_times, end_event)
        try:
            for _ in range(FAILOVER_COUNT):
                old_writer = cluster.wait_until_healthy()["writer"]
                wait_for_commit_after(time.time())
                cluster.change_processes("local", action, old_writer)
                log = cluster.read_log(cluster.wait_for_writer(excluded_name=old_writer))
                opening_time = datetime.datetime.fromisoformat(OPENING_PATTERN.findall(log)[-1]).timestamp()
                delays_ms.append((wait_for_commit_after(opening_time) - opening_time) * 1000)
                cluster.kill_processes(old_writer)
                cluster.start_processes(old_writer)
        finally:
            end_event.set()
    client.result()
    with cluster.open_connection() as connection:
        keys = {key for (key,) in connection.execute("SELECT k FROM failovers")}
    check_answer("the set of lost commits", commit_times.keys() - keys, set())
    return Result(f"{action} writer", {"delays_ms": delays_ms},
                  f"first commit {', '.join(f'{delay:.0f}' for delay in delays_ms)} ms after the new writer opened")


def measure_proxy(context: Context) -> Iterator[Result]:
    """What the proxy adds to a lone commit (target: 0.3 ms), and from a new writer to the next commit (0.2 s)."""
    with context.start_cluster() as cluster:
        yield measure_lone_commits(context, cluster)
        for action in ("kill", "pause"):
            yield measure_resumption(cluster, action)
