"""The Zipf ledger with a round trip for each statement, whose hot rows stay locked unless locks are deferred."""

import tempfile
from collections.abc import Iterator

from .context import Context
from .loads import run_generator
from .peer_scenarios import compare_with_peer, run_best_generator
from .results import Result

LOCKING_CONNECTION_COUNTS = (32, 128)
PROXY_ROUTES = {"proxy": ["--proxy"], "socket": ["--proxy", "--socket"]}
DEFERRING_CONNECTION_COUNTS = (512, 2048)
PEER_CONNECTION_COUNTS = (8, 32)


def measure_locking_ledger(context: Context) -> Iterator[Result]:
    """The interactive Zipf ledger, direct and through the proxy (target: the proxy costs at most 20%)."""
    with tempfile.TemporaryDirectory(dir="/tmp") as socket_directory, \
            context.start_cluster({"proxy.socket_directory": socket_directory}) as cluster:
        for count in LOCKING_CONNECTION_COUNTS:
            cluster.uses_proxy = False
            direct = run_generator(context, cluster, f"direct c={count}", interactive=True, connections=count)
            yield direct
            for route, flags in PROXY_ROUTES.items():
                cluster.uses_proxy, cluster.proxy_dsn_flags = True, flags
                proxied = run_generator(context, cluster, f"{route} c={count}", interactive=True, connections=count)
                proxied.note = f"{proxied.rate / direct.rate:.0%} of direct"
                yield proxied


def measure_deferred_locks(context: Context) -> Iterator[Result]:
    """The same through the proxy with defer_locks (targets: 80% of uniform, twice its p99, 5x PostgreSQL)."""
    peer_result = None
    if context.uses_peer:
        with context.start_peer() as peer:
            peer_result = run_best_generator(context, peer, "pg", PEER_CONNECTION_COUNTS, {"interactive": True})
    with context.start_cluster({"server.defer_locks": True}) as cluster:
        cluster.uses_proxy = True
        for count in DEFERRING_CONNECTION_COUNTS:
            uniform, zipf = (run_generator(context, cluster, f"{distribution} c={count}", interactive=True,
                                           connections=count, distribution=distribution)
                             for distribution in ("uniform", "zipf"))
            zipf.note = f"{zipf.rate / uniform.rate:.0%} of uniform, "
            if peer_result:
                compare_with_peer(zipf, peer_result)
            yield from (uniform, zipf)
