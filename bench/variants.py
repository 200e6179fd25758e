"""Switches experimental variants in a running cluster once a second, under sysbench, TPC-C and withdrawals."""
import collections
import ctypes
import math
import mmap
import os
import re
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from kit.application_workloads import VARIABLES, WORKLOADS
from kit.applications import format_load_script, run_psql
from psycopg.conninfo import conninfo_to_dict
from suite import tpcc_scenario

# Each factor's value when it is on, in the order of GetVariant's indexes.
FACTORS = {"t30": 30, "pre": 20, "nopollS": 1, "i200": 100, "first": 1, "rshort": 100, "spin": 1}
# A two-level design of resolution IV in 16 runs: a factor is on if the run's number has odd parity under its mask.
MASKS = [0b1101, 0b1110, 0b0100, 0b0010, 0b0001, 0b0111, 0b1011]
DESIGN = [{index: value for index, value in enumerate(FACTORS.values()) if (run & MASKS[index]).bit_count() % 2}
          for run in range(16)]
all_effects = collections.defaultdict(list)
binary, data, repeats, runs, *flags = sys.argv[1:]
directory = Path(tempfile.mkdtemp(dir=data))
(directory / "variants").write_bytes(bytes(64))
switches = mmap.mmap(os.open(directory / "variants", os.O_RDWR), 64)
os.environ["HEXAD_VARIANTS"] = str(directory / "variants")
cluster = ["--dir", directory / "cluster"]
libc = ctypes.CDLL(None)


def select_variant(values, threads):
    switches[:] = struct.pack("16i", *(values.get(index, 0) for index in range(16)))
    for thread, name in threads.items():
        slice_us = values.get(5, 0)
        attributes = struct.pack("IIQiIQQQ", 48, 0, 0, os.nice(0), 0, slice_us * 1000, 0, 0)
        assert libc.syscall(314, thread, attributes, 0) == 0


def measure_variants(command, pattern, threads):
    rates = collections.defaultdict(list)
    schedule = [None] * 2 + [*range(16), *range(15, -1, -1)][:16 * int(repeats)]
    select_variant({}, threads)
    with subprocess.Popen(["stdbuf", "-oL", *command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as process:
        for line in process.stdout:
            if match := re.search(pattern, line):
                rates[schedule.pop(0)].append(float(match[1]))
                if not schedule:
                    break
                select_variant(DESIGN[schedule[0] or 0], threads)
        process.kill()
    time.sleep(0.3)
    logs = [statistics.mean(math.log(max(rate, 1)) for rate in rates[run]) for run in range(16)]
    for index, name in enumerate(FACTORS):
        all_effects[name].append(sum(log if index in run else -log for log, run in zip(logs, DESIGN)) / 8 * 100)
    return (f"base {math.exp(logs[0]):.0f} mean {math.exp(statistics.mean(logs)):.0f} max {math.exp(max(logs)):.0f} "
            f"#{logs.index(max(logs))} " + " ".join(f"{name} {values[-1]:+.1f}" for name, values in all_effects.items()))


try:
    subprocess.run([binary, "local", "up", *cluster, *flags], check=True, capture_output=True)
    dsn = subprocess.check_output([binary, "local", "dsn", *cluster, "--server=server-a1"], text=True).strip()
    pids = subprocess.check_output(["pgrep", "-f", f"server --dir {directory}/cluster/server-a1"], text=True).split()
    threads = {int(path.parent.name): name for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/comm")
               if re.match("volume-rounds", name := path.read_text().strip())}
    parameters = conninfo_to_dict(dsn)
    sysbench = ["sysbench", "oltp_read_write", "--db-driver=pgsql", "--auto_inc=off", "--table-size=100000",
                "--rand-type=uniform", f"--pgsql-db={parameters['dbname']}",
                *(f"--pgsql-{name}={parameters[name]}" for name in ("host", "port", "user", "password"))]
    for run in runs.split():
        workload, *counts = run.split(",")
        pgbench = ["pgbench", "-n", "-Mprepared", "-j8", "-P1", "-T300", "--max-tries=100", "-Dwarehouses=16"]
        if workload == "sysbench":
            subprocess.run([*sysbench, "prepare"], check=True, capture_output=True)
        elif workload == "tpcc":
            tpcc_scenario.load_tables(dsn, 16)
            for name, (script, weight) in tpcc_scenario.TRANSACTIONS.items():
                (directory / name).write_text(script)
                pgbench.append(f"--file={directory / name}@{weight}")
        else:
            run_psql(Path("psql"), dsn, format_load_script(WORKLOADS[workload]))
            (directory / workload).write_text(VARIABLES + WORKLOADS[workload].script + "\n")
            pgbench.append(f"--file={directory / workload}")
        for count in counts:
            if workload == "sysbench":
                command = [*sysbench, f"--threads={count}", "--time=300", "--report-interval=1", "run"]
                print(workload, count, measure_variants(command, r"tps: ([\d.]+)", threads), flush=True)
            else:
                command = [*pgbench, f"-c{count}", dsn]
                print(workload, count, measure_variants(command, r"([\d.]+) tps", threads), flush=True)
    chosen = [value if statistics.mean(all_effects[name]) > 1 else 0 for name, value in FACTORS.items()]
    print("chosen", chosen)
    Path(data, "chosen_variants").write_bytes(struct.pack("16i", *chosen, *[0] * 9))
finally:
    subprocess.run([binary, "local", "down", *cluster], capture_output=True)
    subprocess.run(["rm", "-rf", directory])
