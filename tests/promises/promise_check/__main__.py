"""Checks the promises P1 to P6 on real processes. Exits with status 1 if any is violated. See docs/testing.md."""

import argparse
import itertools
import json
import logging
import random
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from . import runs
from .availability import check_availability, measure_pauses
from .consistency import check_consistency
from .history import History, Outcome, load_history, save_history
from .restore_check import check_restores
from .schedule import Shard
from .sequence_check import check_sequence

_MAX_EXAMPLES_PER_KIND = 5


def parse_shard(text: str) -> Shard:
    number, _, total = text.partition("/")
    if not (number.isdigit() and total.isdigit() and 1 <= int(number) <= int(total)):
        raise argparse.ArgumentTypeError(f"expected NUMBER/TOTAL, such as 1/3, got {text!r}")
    return Shard(int(number), int(total))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="check-promises", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.getrandbits(31), help="of the first cluster (random)")
    parser.add_argument("--duration", type=float, default=120, help="seconds of faults in all (%(default)s)")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[3] / "build/release/hexad")
    parser.add_argument(
        "--rate",
        type=int,
        default=20000,
        help="row changes/s of hexad bench beside the recording clients, or 0 (%(default)s)",
    )
    parser.add_argument("--time-scale", type=float, default=1, help="multiplies timeouts, for slow builds (1)")
    parser.add_argument("--output-directory", type=Path, help="for logs, histories and data (a temporary directory)")
    parser.add_argument(
        "--cluster-duration",
        type=float,
        default=120,
        help="seconds of faults before a new cluster starts, with the next seed (%(default)s)",
    )
    parser.add_argument("--base-port", type=int, help="the cluster's first port (any free range)")
    parser.add_argument("--exhaustive", action="store_true", help="continue until every kind of fault has run")
    parser.add_argument("--shard", type=parse_shard, default=Shard(), help="the share of those kinds, such as 1/3")
    parser.add_argument("--small", action="store_true", help="use the fewest processes and connections, for few cores")
    parser.add_argument("--log-nodes", action="store_true", help="add log nodes, and their scenarios")
    parser.add_argument(
        "--restores",
        type=int,
        default=0,
        help="add a backup and a rebuild of etcd; restore to each range's ends, around failovers and to N random times",
    )
    parser.add_argument("--keep-data", action="store_true", help="keep the disks of a cluster that failed the check")
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--dsn", help="record on these existing servers and inject no faults: the output of hexad dsn")
    source.add_argument("--proxy", action="store_true", help="write through a proxy in each site, and add their faults")
    source.add_argument("--history", type=Path, help="only check this saved history")
    return parser.parse_args()


def split_dsn(dsn: str) -> dict[str, str]:
    """Returns a connection string for each server of a multi-host `dsn`."""
    parameters = conninfo_to_dict(dsn)
    hosts, ports = parameters["host"].split(","), parameters.get("port", "5432").split(",")
    return {
        f"{host}:{port}": make_conninfo(dsn, host=host, port=port) for host, port in zip(hosts, itertools.cycle(ports))
    }


def report_verdict(history: History, figures: runs.Figures, label: str) -> bool:
    violations = history.violations + check_consistency(history) + check_availability(history) + check_restores(history)
    violations += check_sequence(history)
    counts: Counter[str] = Counter()
    for violation in violations:
        counts[violation.kind] += 1
        if counts[violation.kind] <= _MAX_EXAMPLES_PER_KIND:
            print(f"VIOLATION {violation.promise} {violation.kind}: {violation.detail}")
    for message in figures.pop("skipped_faults", []):
        print(f"SKIPPED {message}")
    print(
        json.dumps(
            {
                "transactions": Counter(transaction.outcome for transaction in history.transactions),
                "acknowledged_by_style": Counter(
                    item.style for item in history.transactions if item.outcome == Outcome.ACKNOWLEDGED
                ),
                "bulk_reads": Counter(read.access_path for read in history.bulk_reads),
                "conflicts": len(history.conflicts),
                "sequence_draws": len(history.sequence_draws),
                "reads": Counter("writer" if read.is_writer else "replica" for read in history.reads),
                "errors": Counter(error.sqlstate for error in history.errors),
                "longest_pause_s": measure_pauses(history),
                **figures,
            }
        )
    )
    print(f"FAILED {label}: {dict(counts)}" if violations else f"PASSED {label}", flush=True)
    return not violations


def run_seed(arguments: argparse.Namespace, seed: int, duration: float, output_directory: Path) -> bool:
    output_directory.mkdir(parents=True)
    # The history's times are monotonic, and the processes' logs have UTC. This log has both.
    handler = logging.FileHandler(output_directory / "events.txt")
    handler.setFormatter(logging.Formatter("%(asctime)s %(monotonic).3f %(message)s"))
    handler.addFilter(lambda record: vars(record).update(monotonic=time.monotonic()) is None)
    logging.Formatter.converter = time.gmtime
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    options = runs.RunOptions(
        arguments.binary.resolve(),
        arguments.rate,
        arguments.time_scale,
        arguments.base_port,
        arguments.exhaustive,
        arguments.small,
        arguments.proxy,
        arguments.shard,
        arguments.log_nodes,
        arguments.restores,
    )
    start = time.monotonic()
    if arguments.dsn:
        history, figures = runs.run_remote(
            split_dsn(arguments.dsn), arguments.dsn, seed, duration, options, output_directory
        )
    else:
        history, figures = runs.run_local(seed, duration, options, output_directory)
    save_history(history, output_directory / "history.jsonl.gz")
    has_passed = report_verdict(
        history, figures, f"seed {seed} in {time.monotonic() - start:.0f} s, {output_directory}"
    )
    if has_passed or not arguments.keep_data:
        runs.delete_data(output_directory)
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    if arguments.history:
        return int(not report_verdict(load_history(arguments.history), {}, str(arguments.history)))
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster, whose processes are detached.
    output_directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="hexad-promises-"))).resolve()
    cluster_count = 1 if arguments.dsn else max(1, round(arguments.duration / arguments.cluster_duration))
    verdicts = [
        run_seed(arguments, seed, arguments.duration / cluster_count, output_directory / f"seed-{seed}")
        for seed in range(arguments.seed, arguments.seed + cluster_count)
    ]
    return int(not all(verdicts))


if __name__ == "__main__":
    sys.exit(main())
