"""Runs Hexad, the floor and the PostgreSQL peer on separate machines. It opens no remote shell."""

import argparse
import json
import re
import subprocess
import sys
from pathlib import Path

from .applications import add_application_command, run_application_command
from .breakdown import format_breakdown, load_samples
from .bundle import create_bundle, has_proxy_command
from .client_group import join_client_group
from .host import FLOOR, POSTGRES, HostRunner, raise_descriptor_limit
from .layout import LAYOUT_FILE, KitError, Layout, load_layout, parse_hosts
from .link_limit import add_link_command, run_link_command
from .measurement import RunOptions, format_summary, measure_scenario
from .repair import add_repair_commands, run_fill_command, run_repair_command
from .sampler import record_samples
from .scenarios import SCENARIOS
from .table_workloads import add_workload_commands, run_workload_command
from .variants import DEFAULT_ROUTES, DIRECT, ROUTES, list_variants, parse_connection_counts

PARENT_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = PARENT_DIRECTORY.parent / "build/release"


def parse_build(text: str) -> tuple[str, Path]:
    match = re.fullmatch(r"(\w[\w-]*)=(.+)", text)
    if not match or match[1] in (FLOOR, POSTGRES):
        raise argparse.ArgumentTypeError(f"expected NAME=PATH, with a name other than {FLOOR} and {POSTGRES}")
    return match[1], Path(match[2]).resolve()


def run_bundle_command() -> None:
    parser = argparse.ArgumentParser("scripts/bundle", description="Builds a bundle for separate machines.")
    parser.add_argument("hosts", type=Path, help="a file with lines of ADDRESS SITE ROLE [PROCESS_COUNT]")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--build", type=parse_build, action="append", metavar="NAME=PATH",
                        help="a hexad program, which gets its own cluster (default: hexad=build/release/hexad)")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="as for `hexad local up`")
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    programs = dict(arguments.build or [("hexad", BUILD_DIRECTORY / "hexad")])
    layout = Layout(parse_hosts(arguments.hosts), list(programs), arguments.base_port,
                    [name for name, program in programs.items() if has_proxy_command(program)])
    create_bundle(arguments.output_directory, layout, programs, BUILD_DIRECTORY / "ledger_roofline", arguments.set)
    print(f"Copy {arguments.output_directory} to each host, and run `run start ADDRESS DIRECTORY` in it.")


def create_host_parser(layout: Layout) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    start = commands.add_parser("start", help="start those of this host's processes that are not running")
    stop = commands.add_parser("stop", help="stop this host's processes")
    measure = commands.add_parser("measure", help="run a scenario on each system in turn")
    stall = commands.add_parser("stall", help="run on every storage host: keeps one of the cluster's nodes stopped")
    sample = commands.add_parser("sample", help="run on every host: records its use of cores, link and disk")
    breakdown = commands.add_parser("breakdown", help="show where the machines' time went in measured runs")
    for command in (start, stop, stall, sample):
        command.add_argument("address", help="this host, as the hosts file names it")
    for command in (start, stop, stall):
        command.add_argument("directory", type=Path, help="for the data and the logs")
    for command in (start, stop, measure, stall, sample):
        command.add_argument("--system", action="append", choices=[*layout.build_names, FLOOR, POSTGRES],
                             help=f"may be repeated (default: all but {POSTGRES})")
    start.add_argument("--after-power-loss", action="store_true",
                       help="first remove what a reboot would, for a power loss that was only simulated")
    start.add_argument("--floor-file-mib", type=int, default=2048, help="the size of a floor node's page file")
    stop.add_argument("--erase", action="store_true", help="kill the processes and delete their data")
    stall.add_argument("--start-time", type=float, required=True, help="Unix time; the same on every host")
    stall.add_argument("--duration", type=int, default=60, help="seconds")
    stall.add_argument("--site", action="append", help="may be repeated (default: all)")
    sample.add_argument("output", type=Path, help="a file to which a line of JSON is appended each second")
    sample.add_argument("--duration", type=int, default=600, help="seconds")
    breakdown.add_argument("results", type=Path, help="the --output of `measure`")
    breakdown.add_argument("samples", type=Path, nargs="+", help="the hosts' outputs of `sample`")
    measure.add_argument("scenario", choices=SCENARIOS,
                         help="; ".join(f"{name}: {scenario.description}" for name, scenario in SCENARIOS.items()))
    measure.add_argument("--duration", type=int, default=10, help="seconds of each run, at least 2")
    measure.add_argument("--repeats", type=int, default=3)
    measure.add_argument("--rate", type=int, default=0, help="offered row changes/s (default: a closed loop)")
    measure.add_argument("--accounts", type=int, default=1_000_000)
    measure.add_argument("--initial-entries", type=int, default=0, help="entries to load, for a large ledger")
    measure.add_argument("--live-entries", type=int, default=0,
                         help="delete a run's older entries, so that a long run fits the disks; needs one client host")
    measure.add_argument("--load-connections", type=int, default=8)
    measure.add_argument("--skip-load", action="store_true", help="keep the tables of the previous measurement")
    measure.add_argument("--replica-reads", action="store_true", help="10,000 point reads/s on each replica")
    measure.add_argument("--route", action="append", choices=ROUTES,
                         help="may be repeated (default: direct and proxy, but only direct for pooled connections)")
    measure.add_argument("--connections", type=parse_connection_counts, action="append", default=[],
                         metavar="[VARIANT=]COUNT[,COUNT...]",
                         help="replaces the scenario's connection count; VARIANT is SYSTEM, ROUTE or SYSTEM:ROUTE")
    measure.add_argument("--client-hosts", type=int, default=1, metavar="COUNT",
                         help="divide the rate and the connections among this many hosts, which all run this command")
    measure.add_argument("--address", help="this client host (default: the first whose address this machine has)")
    measure.add_argument("--floor-interval-us", type=int, help="the floor's batch interval (default: search)")
    measure.add_argument("--floor-nodes", type=int, help="the floor's fan-out, a multiple of 6 (default: search)")
    measure.add_argument("--output", type=Path, help="a JSON file for all figures of every run")
    add_workload_commands(commands, layout)
    add_application_command(commands, layout)
    add_repair_commands(commands, layout)
    add_link_command(commands)
    return parser


def run_measure_command(bundle: Path, layout: Layout, systems: list[str], arguments: argparse.Namespace) -> None:
    if arguments.duration < 2 or arguments.repeats < 1 or arguments.client_hosts < 1:
        raise KitError("--duration must be at least 2, and --repeats and --client-hosts at least 1")
    raise_descriptor_limit()
    options = RunOptions(arguments.duration, arguments.rate, arguments.accounts, arguments.replica_reads,
                         arguments.initial_entries, arguments.load_connections, arguments.floor_interval_us,
                         arguments.floor_nodes, arguments.repeats, should_load=not arguments.skip_load,
                         live_entry_count=arguments.live_entries)
    scenario = SCENARIOS[arguments.scenario]
    routes = list(dict.fromkeys(arguments.route or (DEFAULT_ROUTES if scenario.pipeline_depth == 1 else [DIRECT])))
    variants = list_variants(layout, systems, routes, scenario, dict(arguments.connections))
    with join_client_group(layout, arguments.address, arguments.client_hosts) as group:
        results = measure_scenario(bundle, layout, variants, options, group)
    if arguments.output:
        arguments.output.write_text(json.dumps(results, indent=1) + "\n")
    print(format_summary(results))


def run_host_command(bundle: Path) -> None:
    layout = load_layout(bundle)
    arguments = create_host_parser(layout).parse_args()
    if arguments.command in ("workload", "scan"):
        run_workload_command(bundle, layout, arguments)
        return
    if arguments.command == "application":
        run_application_command(bundle, layout, arguments)
        return
    if arguments.command == "fill":
        run_fill_command(bundle, arguments)
        return
    if arguments.command == "repair":
        run_repair_command(bundle, layout, arguments)
        return
    if arguments.command == "links":
        run_link_command(layout, arguments)
        return
    if arguments.command == "breakdown":
        print(format_breakdown(layout, json.loads(arguments.results.read_text()), load_samples(arguments.samples)))
        return
    systems = arguments.system or [*layout.build_names, FLOOR]
    if arguments.command == "measure":
        run_measure_command(bundle, layout, systems, arguments)
        return
    host = layout.get_host(arguments.address)
    if arguments.command == "sample":
        processes = layout.list_processes(systems[0]) if systems[0] in layout.build_names else []
        record_samples(host.address, [process for process in processes if process.host == host], arguments.output,
                       arguments.duration)
        return
    runner = HostRunner(bundle, layout, host, arguments.directory)
    if arguments.command == "stall":
        runner.stall_nodes(systems[0], arguments.site, arguments.start_time, arguments.duration)
        return
    for system in systems:
        if arguments.command == "stop":
            runner.stop_system(system, arguments.erase)
            continue
        if arguments.after_power_loss:
            runner.remove_boot_directory(system)
        runner.start_system(system, arguments.floor_file_mib)


if __name__ == "__main__":
    try:
        run_host_command(PARENT_DIRECTORY) if (PARENT_DIRECTORY / LAYOUT_FILE).exists() else run_bundle_command()
    except (KitError, OSError, UnicodeError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
