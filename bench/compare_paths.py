#!/usr/bin/env python3
"""Times a lone commit, COPY, a large commit and replica reads on a new local cluster, with any release's binary.

Arguments after the options go to `hexad local up`, such as --log-nodes. Every result is checked.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
import time


def run_command(*arguments: object, input_text: str | None = None) -> str:
    result = subprocess.run(list(map(str, arguments)), input=input_text, text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments[0]} exited with status {result.returncode}: {result.stdout[-500:]}")
    return result.stdout


def format_latencies(output: str) -> str:
    return "/".join(re.findall(rf"\b{name}=([\d.]+)", output)[0] for name in ("p50_ms", "p99_ms"))


def time_statement(dsn: str, statement: str, row_count: int, input_text: str | None = None) -> float:
    start_time = time.monotonic()
    output = run_command("psql", "-X", "-d", dsn, "-c", statement, input_text=input_text)
    duration_s = time.monotonic() - start_time
    if output.split()[-1] != str(row_count):
        raise RuntimeError(f"{statement}: expected a count of {row_count}, got {output!r}")
    return duration_s


def measure_cluster(args: argparse.Namespace, directory: str) -> str:
    dsn = run_command(args.binary, "local", "dsn", "--dir", directory).strip()
    replica_dsn = run_command(args.binary, "local", "dsn", "--dir", directory, "--server", "server-b1").strip()
    row_count = int(1_000_000 * args.scale)
    ledger = [args.generator or args.binary, "bench", "--dsn", dsn, "--accounts", 2 * row_count, "--warmup", 1,
              "--duration", 2, "--verify", "lookup"]
    lone = run_command(*ledger, "--connections", 1, "--threads", 1)
    loaded = run_command(*ledger, "--skip-load", "--rate", 250_000 * args.scale, "--threads", 4,
                         "--read-dsn", replica_dsn)
    run_command("psql", "-X", "-d", dsn, "-c", "CREATE TABLE items (id bigint PRIMARY KEY, value text)")
    rows = "".join(f"{index}\t{os.urandom(40).hex()}\n" for index in range(row_count))
    copy_s = time_statement(dsn, "COPY items FROM STDIN", row_count, rows)
    update_s = time_statement(dsn, f"UPDATE items SET value = 'x' || value WHERE id < {row_count // 2}", row_count // 2)
    return (f"p50/p99 ms: lone {format_latencies(lone)} loaded {format_latencies(loaded)} "
            f"reads {format_latencies(loaded.partition('reads:')[2])}; s: copy {copy_s:.2f} update {update_s:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="build/release/hexad")
    parser.add_argument("--generator", help="the binary whose `hexad bench` is the client (--binary)")
    parser.add_argument("--data", default="/var/tmp", help="the parent of the cluster's directory (%(default)s)")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the row counts and the rate")
    args, cluster_flags = parser.parse_known_args()
    directory = tempfile.mkdtemp(dir=args.data)
    try:
        run_command(args.binary, "local", "up", "--dir", directory, *cluster_flags)
        print(measure_cluster(args, directory), *cluster_flags)
    finally:
        subprocess.run([args.binary, "local", "down", "--dir", directory], capture_output=True)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
