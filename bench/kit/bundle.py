"""Builds a directory that runs on any Debian 12 host with Python, and needs no other package."""

import json
import re
import secrets
import shutil
import subprocess
from pathlib import Path

from .layout import KitError, Layout

BENCH_DIRECTORY = Path(__file__).resolve().parents[1]
# The parts of the C library must match the host's dynamic loader.
HOST_LIBRARY = re.compile(r"lib(c|m|dl|rt|pthread|resolv)\.so")
POSTGRES_PROGRAMS = ("initdb", "pg_basebackup", "pg_ctl", "pgbench", "postgres", "psql")
THIRD_PORT_KEYS = {"etcd": "peer_port", "controller": "status_port", "server": "client_port", "proxy": "read_port"}
LAUNCHER = """#!/bin/sh
bundle=$(dirname "$(realpath "$0")")
export PATH="$bundle/bin:$PATH" LD_LIBRARY_PATH="$bundle/lib" PYTHONPATH="$bundle" PYTHONDONTWRITEBYTECODE=1
exec /usr/bin/python3 -m kit "$@"
"""


def get_hexad_program(bundle: Path, build_name: str) -> Path:
    return bundle / "bin" / f"hexad-{build_name}"


def get_cluster_directory(bundle: Path, build_name: str) -> Path:
    return bundle / "clusters" / build_name


def has_proxy_command(program: Path) -> bool:
    usage = subprocess.run([program, "--help"], capture_output=True, text=True, check=True).stdout
    return bool(re.search(r"^ +proxy ", usage, re.MULTILINE))


def replace_file(source: Path, destination: Path) -> None:
    """Unlinks first, because a process may be running the old file."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    destination.unlink(missing_ok=True)
    shutil.copy(source, destination)


def copy_program(program: Path, destination: Path, bundle: Path) -> None:
    replace_file(program, destination)
    # ldd fails for a static program.
    output = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    for name, path in re.findall(r"(\S+) => (/\S+)", output):
        if not HOST_LIBRARY.match(name):
            replace_file(Path(path), bundle / "lib" / name)


def copy_postgres(bundle: Path) -> None:
    """PostgreSQL finds its files relative to its programs, so the copy keeps Debian's directory structure."""
    installation = max(Path("/usr/lib/postgresql").iterdir(), key=lambda path: float(path.name))
    root = bundle / "postgres"
    shutil.rmtree(root, ignore_errors=True)
    shutil.copytree(f"/usr/share/postgresql/{installation.name}", root / f"share/postgresql/{installation.name}",
                    ignore=shutil.ignore_patterns("man"), ignore_dangling_symlinks=True)
    copy = root / f"lib/postgresql/{installation.name}"
    shutil.copytree(installation / "lib", copy / "lib", ignore=shutil.ignore_patterns("bitcode", "llvmjit*", "pgxs"))
    for name in POSTGRES_PROGRAMS:
        copy_program(installation / "bin" / name, copy / "bin" / name, bundle)
    replace_file(BENCH_DIRECTORY / "postgres_peer.sh", bundle / "bin/postgres_peer.sh")
    if not (password_file := bundle / "clusters/postgres_password").exists():
        password_file.touch(0o600)
        password_file.write_text(secrets.token_hex(16))


def format_cluster_file(layout: Layout, build_name: str, settings: list[str]) -> str:
    """`settings` have the form TABLE.KEY=VALUE, as for `hexad local up --set`."""
    lines = []
    for setting in settings:
        if not (match := re.fullmatch(r"(\w+)\.(\w+)=(.+)", setting)):
            raise KitError(f"--set: expected TABLE.KEY=VALUE, got {setting!r}")
        table, key, value = match.groups()
        if table == "proxy" and build_name not in layout.proxy_build_names:
            continue
        literal = value if re.fullmatch(r"\d+|true|false", value) else json.dumps(value)
        lines.append(f"{'' if table in ('volume', 'backup') else 'defaults.'}{table}.{key} = {literal}")
    for process in layout.list_processes(build_name):
        table_values = {"name": process.name, "site": process.host.site, "host": process.host.address,
                        "client_port" if process.kind == "proxy" else "port": process.port,
                        "metrics_host": process.host.address, "metrics_port": process.metrics_port}
        if process.kind in THIRD_PORT_KEYS:
            table_values[THIRD_PORT_KEYS[process.kind]] = process.port + 2
        if process.kind == "log":
            table_values["role"] = "log"
        if process.kind == "controller":
            table_values["status_host"] = process.host.address
        lines += ["", f"[[{process.command}]]"]
        lines += [f"{key} = {json.dumps(value)}" for key, value in table_values.items()]
    return "\n".join(lines) + "\n"


def create_bundle(bundle: Path, layout: Layout, programs: dict[str, Path], floor: Path, settings: list[str]) -> None:
    """Updating an existing bundle keeps its secrets, so the hosts can restart on their data with new programs."""
    for build_name, program in programs.items():
        copy_program(program, get_hexad_program(bundle, build_name), bundle)
        cluster_directory = get_cluster_directory(bundle, build_name)
        cluster_directory.mkdir(parents=True, exist_ok=True)
        (cluster_directory / "cluster.toml").write_text(format_cluster_file(layout, build_name, settings))
        subprocess.run([program, "init", "--dir", cluster_directory], check=True, stdout=subprocess.DEVNULL)
    if not (etcd := shutil.which("etcd")):
        raise KitError("etcd is not in PATH")
    copy_program(Path(etcd), bundle / "bin/etcd", bundle)
    copy_program(floor, bundle / "bin/ledger_roofline", bundle)
    copy_program(floor.with_name("table_workloads"), bundle / "bin/table_workloads", bundle)
    copy_postgres(bundle)
    shutil.copytree(BENCH_DIRECTORY / "kit", bundle / "kit", dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("__pycache__"))
    (bundle / "run").write_text(LAUNCHER)
    (bundle / "run").chmod(0o755)
    layout.save(bundle)
