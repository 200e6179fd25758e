"""The hosts of a bundle, and the processes and ports that each one gets."""

import dataclasses
import itertools
import json
import re
from pathlib import Path

ROLES = ("writer", "replica", "storage", "log", "control", "client")
SITE_COUNT = 3
COPY_COUNT = 6
ETCD_MEMBERS_PER_SITE = 3
LOG_HOSTS_PER_SITE = 3
MAX_NODES_PER_HOST = 200
# Each build has this many ports on every host, after those of the floor and the peer.
PORTS_PER_BUILD = 1000
HOST_LINE = re.compile(r"(?P<address>[\w.-]+)\s+(?P<site>[\w-]+)\s+(?P<role>[a-z]+)(?:\s+(?P<node_count>\d+))?")
LAYOUT_FILE = "layout.json"


class KitError(Exception):
    """Ends a command with its message."""


@dataclasses.dataclass(frozen=True)
class Host:
    address: str
    site: str
    role: str
    node_count: int = 1


@dataclasses.dataclass(frozen=True)
class Process:
    kind: str
    name: str
    host: Host
    port: int

    @property
    def command(self) -> str:
        """The subcommand of `hexad`, and the table of the cluster file."""
        return "storage" if self.kind == "log" else self.kind

    @property
    def metrics_port(self) -> int:
        return self.port + 1


@dataclasses.dataclass(frozen=True)
class Layout:
    hosts: list[Host]
    build_names: list[str]
    base_port: int
    # Older builds have no proxy.
    proxy_build_names: list[str]

    @property
    def floor_port(self) -> int:
        """The port of a floor node, writer or proxy. Each role has hosts of its own."""
        return self.base_port

    @property
    def postgres_port(self) -> int:
        return self.base_port + 1

    @property
    def group_port(self) -> int:
        """Where the first client host awaits the others."""
        return self.base_port + 2

    @property
    def writer(self) -> Host:
        return self.list_hosts("writer")[0]

    def get_host(self, address: str) -> Host:
        for host in self.hosts:
            if host.address == address:
                return host
        raise KitError(f"the bundle has no host {address}")

    def list_hosts(self, role: str) -> list[Host]:
        """Takes the sites in turn, so that any six consecutive hosts of equal sites are two in each."""
        sites = dict.fromkeys(host.site for host in self.hosts)
        by_site = [[host for host in self.hosts if (host.role, host.site) == (role, site)] for site in sites]
        return [host for row in itertools.zip_longest(*by_site) for host in row if host]

    def list_floor_log_hosts(self) -> list[Host]:
        """The floor has no spares."""
        return self.list_hosts("log")[:COPY_COUNT]

    def list_floor_receivers(self, log_host: Host) -> list[Host]:
        """The storage hosts to which the floor's node on `log_host` distributes its log."""
        return [host for host in self.list_hosts("storage") if host.site == log_host.site]

    def list_standby_hosts(self) -> list[Host]:
        return (self.list_hosts("replica") + self.list_hosts("storage"))[:COPY_COUNT - 1]

    def list_processes(self, build_name: str) -> list[Process]:
        """etcd members and controllers run on a site's control hosts, or else on its storage hosts. The first server is
        the first writer. Each client host has a proxy."""
        storage_hosts = self.list_hosts("storage")
        placements = [("server", host) for host in [self.writer, *self.list_hosts("replica")]]
        for site in dict.fromkeys(host.site for host in storage_hosts):
            control_hosts = [host for host in self.list_hosts("control") if host.site == site]
            site_hosts = itertools.cycle(control_hosts or [host for host in storage_hosts if host.site == site])
            placements += [(kind, next(site_hosts)) for kind in ["etcd"] * ETCD_MEMBERS_PER_SITE + ["controller"]]
        placements += [("storage", host) for host in storage_hosts for _ in range(host.node_count)]
        placements += [("log", host) for host in self.list_hosts("log")]
        if build_name in self.proxy_build_names:
            placements += [("proxy", host) for host in self.list_hosts("client")]

        first_port = self.base_port + 10 + PORTS_PER_BUILD * self.build_names.index(build_name)
        ports = {host: itertools.count(first_port, 3) for host in self.hosts}
        numbers = {(kind, host.site): itertools.count(1) for kind, host in placements}
        return [Process(kind, f"{kind}-{host.site}{next(numbers[kind, host.site])}", host, next(ports[host]))
                for kind, host in placements]

    def save(self, bundle: Path) -> None:
        (bundle / LAYOUT_FILE).write_text(json.dumps(dataclasses.asdict(self), indent=1) + "\n")


def load_layout(bundle: Path) -> Layout:
    fields = json.loads((bundle / LAYOUT_FILE).read_text())
    return Layout(**fields | {"hosts": [Host(**host) for host in fields["hosts"]]})


def parse_hosts(path: Path) -> list[Host]:
    """Reads lines of `ADDRESS SITE ROLE [PROCESS_COUNT]`."""
    hosts: list[Host] = []
    for line_number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        if not (text := line.partition("#")[0].strip().lower()):
            continue
        match = HOST_LINE.fullmatch(text)
        if not match or match["role"] not in ROLES:
            raise KitError(
                f"{path}:{line_number}: expected ADDRESS SITE {'|'.join(ROLES)} [PROCESS_COUNT], got {text!r}")
        host = Host(match["address"], match["site"], match["role"], int(match["node_count"] or 1))
        max_node_count = MAX_NODES_PER_HOST if host.role == "storage" else 1
        if not 1 <= host.node_count <= max_node_count:
            raise KitError(f"{path}:{line_number}: PROCESS_COUNT of a {host.role} host must be 1 to {max_node_count}")
        if any(other.address == host.address for other in hosts):
            raise KitError(f"{path}:{line_number}: host {host.address} is listed twice")
        hosts.append(host)

    roles = [host.role for host in hosts]
    storage_sites = {host.site for host in hosts if host.role == "storage"}
    if roles.count("writer") != 1 or roles.count("storage") < COPY_COUNT or len(storage_sites) != SITE_COUNT:
        raise KitError(f"{path}: expected one writer, and at least {COPY_COUNT} storage hosts in {SITE_COUNT} sites")
    log_sites = sorted(host.site for host in hosts if host.role == "log")
    if log_sites and log_sites != sorted(list(storage_sites) * LOG_HOSTS_PER_SITE):
        raise KitError(f"{path}: expected no log host, or {LOG_HOSTS_PER_SITE} in each site of the storage hosts")
    return hosts
