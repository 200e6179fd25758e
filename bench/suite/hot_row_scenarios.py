"""The Zipf ledger with a round trip for each statement, whose hot rows stay locked unless locks are deferred."""

from collections.abc import Iterator

from .context import Context
from .loads import run_generator
from .peer_scenarios import compare_with_peer, run_best_generator
from .results import Result

LOCKING_CONNECTION_COUNTS = (32, 128)
DEFERRING_CONNECTION_COUNTS = (512, 2048)
PEER_CONNECTION_COUNTS = (8, 32)


def measure_locking_ledger(context: Context) -> Iterator[Result]:
    """The interactive Zipf ledger, direct and through the proxy (target: the proxy costs at most 20%)."""
    with context.start_cluster() as cluster:
        for count in LOCKING_CONNECTION_COUNTS:
            cluster.uses_proxy = False
            direct = run_generator(context, cluster, f"direct c={count}", interactive=True, connections=count)
            cluster.uses_proxy = True
            proxied = run_generator(context, cluster, f"proxy c={count}", interactive=True, connections=count)
            proxied.note = f"{proxied.rate / direct.rate:.0%} of direct"
            yield from (direct, proxied)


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
