"""The faults that overlap at random. Each yields the seconds until its next step, and finally undoes itself.

Data is destroyed only in one site and on one more node (P1). At most one of those nodes is rolled back or corrupted,
rather than emptied.
"""

import logging
import os
import random
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import SITES, Cluster

Steps = Generator[float, None, None]


@dataclass
class Episode:
    """What the faults between two recoveries of the cluster share."""

    cluster: Cluster
    get_writer: Callable[[], str]
    expendable_site: str
    expendable_node: str  # A storage node in another site.
    damaged_names: set[str] = field(default_factory=set)
    draining_names: set[str] = field(default_factory=set)
    unreliable_node: str | None = None  # The one that is rolled back or corrupted.
    mounted_node: str | None = None

    def select_damageable_nodes(self) -> list[str]:
        names = self.cluster.select_names("storage", self.expendable_site) + [self.expendable_node] * 3
        return [name for name in names if name != self.mounted_node]


Fault = Callable[[Episode, random.Random], Steps]


def draw_duration(generator: random.Random) -> float:
    """Durations lie on both sides of the lease, the silence timeout and the repair delays."""
    return generator.uniform(*generator.choice([(0, 1), (1, 3), (1, 3), (3, 8), (8, 14)]))


def interrupt_processes(cluster: Cluster, action: str, names: list[str], duration: float) -> Steps:
    cluster.apply_action(action, names)
    yield duration
    if action == "pause":
        cluster.apply_action("resume", names)
    else:
        cluster.start_processes(names)


def interrupt_randomly(episode: Episode, generator: random.Random, names: list[str]) -> Steps:
    return interrupt_processes(episode.cluster, generator.choice(["kill", "pause"]), names, draw_duration(generator))


def run_operator_command(cluster: Cluster, duration: float, *arguments: str) -> Steps:
    """Other faults may block the command, and the manual says that interrupting one is harmless."""
    logging.info("hexad %s", " ".join(arguments))
    with cluster.spawn_command(*arguments) as command:
        try:
            yield duration
        finally:
            command.kill()


def kill_writer(episode: Episode, generator: random.Random) -> Steps:
    """Repeated kills hit the successor during or just after its recovery."""
    for _ in range(generator.randint(1, 3)):
        yield from interrupt_processes(episode.cluster, "kill", [episode.get_writer()], generator.uniform(0, 3))


def pause_writer(episode: Episode, generator: random.Random) -> Steps:
    return interrupt_processes(episode.cluster, "pause", [episode.get_writer()], generator.uniform(1, 8))


def interrupt_servers(episode: Episode, generator: random.Random) -> Steps:
    servers = episode.cluster.select_names("server")
    return interrupt_randomly(episode, generator, generator.sample(servers, generator.randint(1, len(servers))))


def interrupt_storage(episode: Episode, generator: random.Random) -> Steps:
    nodes = generator.sample(episode.cluster.select_names("storage"), generator.choice([1, 1, 2, 3, 6]))
    return interrupt_randomly(episode, generator, nodes)


def interrupt_controllers(episode: Episode, generator: random.Random) -> Steps:
    controllers = generator.sample(episode.cluster.select_names("controller"), generator.randint(2, 3))
    return interrupt_randomly(episode, generator, controllers)


def interrupt_etcd(episode: Episode, generator: random.Random) -> Steps:
    members = episode.cluster.select_names("etcd")
    return interrupt_randomly(episode, generator, generator.sample(members, generator.randint(2, len(members))))


def interrupt_site(episode: Episode, generator: random.Random) -> Steps:
    return interrupt_randomly(episode, generator, episode.cluster.select_names(site=generator.choice(SITES)))


def kill_everything(episode: Episode, generator: random.Random) -> Steps:
    episode.cluster.apply_action("kill", episode.cluster.processes)
    names = generator.sample(list(episode.cluster.processes), len(episode.cluster.processes))
    for group in range(3):
        yield generator.uniform(0, 1.5)
        episode.cluster.start_processes(names[group::3])


def restart_cleanly(episode: Episode, generator: random.Random) -> Steps:
    name = generator.choice([episode.get_writer(), generator.choice(episode.cluster.select_names("storage"))])
    episode.cluster.apply_action("resume", [name])
    return interrupt_processes(episode.cluster, "stop", [name], generator.uniform(0, 2))


def switch_over(episode: Episode, generator: random.Random) -> Steps:
    successor = generator.choice(episode.cluster.select_names("server"))
    return run_operator_command(episode.cluster, 3, "switchover", "--to", successor)


def drain_node(episode: Episode, generator: random.Random) -> Steps:
    node = generator.choice(episode.cluster.select_names("storage"))
    episode.draining_names.add(node)
    return run_operator_command(episode.cluster, draw_duration(generator), "node", "drain", node)


def replace_copies(episode: Episode, generator: random.Random) -> Steps:
    copies = [
        (str(segment["id"]), copy["node"])
        for segment in episode.cluster.get_status()["segments"]
        for copy in segment["copies"]
    ]
    for segment, node in generator.sample(copies, min(len(copies), 6)):
        yield from run_operator_command(episode.cluster, generator.uniform(0.3, 1), "copy", "replace", segment, node)


def drop_packets(cluster: Cluster, generator: random.Random, rules: list[tuple[str, str]]) -> Steps:
    """Each rule is a site, and an nftables match for the packets that arrive there and are dropped."""
    table = f"ip check_{generator.getrandbits(32)}"
    for site, match in rules:
        cluster.run_nft(
            site,
            f"add table {table}; add chain {table} input {{ type filter hook input priority 0; }}; "
            f"add rule {table} input {match} drop",
        )
    yield draw_duration(generator)
    for site in sorted({site for site, _ in rules}):
        cluster.run_nft(site, f"delete table {table}")


def match_source(cluster: Cluster, *sites: str) -> str:
    hosts = {process.host for process in cluster.processes.values() if process.site in sites}
    return f"ip saddr {{ {', '.join(sorted(hosts))} }}"


def partition_site(episode: Episode, generator: random.Random) -> Steps:
    site = generator.choice([episode.cluster.processes[episode.get_writer()].site, generator.choice(SITES)])
    others = [other for other in SITES if other != site]
    rules = [(site, match_source(episode.cluster, *others))]
    return drop_packets(
        episode.cluster, generator, rules + [(other, match_source(episode.cluster, site)) for other in others]
    )


def partition_one_way(episode: Episode, generator: random.Random) -> Steps:
    links = [(source, destination) for source in SITES for destination in SITES if source != destination]
    return drop_packets(
        episode.cluster,
        generator,
        [
            (destination, match_source(episode.cluster, source))
            for source, destination in generator.sample(links, generator.randint(1, 3))
        ],
    )


def partition_writer(episode: Episode, generator: random.Random) -> Steps:
    """Cuts the writer's site off from the etcd members, the storage nodes or the servers only."""
    cluster, kind = episode.cluster, generator.choice(["etcd", "storage", "server"])
    source = match_source(cluster, cluster.processes[episode.get_writer()].site)
    ports = ", ".join(str(cluster.processes[name].port) for name in cluster.select_names(kind))
    return drop_packets(
        cluster,
        generator,
        [(site, f"{source} tcp {direction} {{ {ports} }}") for site in SITES for direction in ("dport", "sport")],
    )


def lose_packets(episode: Episode, generator: random.Random) -> Steps:
    match = f"{match_source(episode.cluster, *SITES)} numgen random mod 100 < {generator.choice([2, 10, 30])}"
    return drop_packets(episode.cluster, generator, [(generator.choice(SITES), match)])


def wipe_processes(episode: Episode, generator: random.Random, names: list[str]) -> Steps:
    names = [name for name in names if name != episode.mounted_node]
    episode.damaged_names.update(names)
    return interrupt_processes(episode.cluster, "wipe", names, draw_duration(generator))


def wipe_node(episode: Episode, generator: random.Random) -> Steps:
    return wipe_processes(episode, generator, [generator.choice(episode.select_damageable_nodes())])


def wipe_site_and_node(episode: Episode, generator: random.Random) -> Steps:
    names = episode.cluster.select_names(generator.choice([None, "storage"]), episode.expendable_site)
    is_node_spared = episode.unreliable_node == episode.expendable_node
    return wipe_processes(episode, generator, names + ([] if is_node_spared else [episode.expendable_node]))


def reserve_unreliable_node(episode: Episode, generator: random.Random) -> str | None:
    if episode.unreliable_node:
        return None
    node = episode.unreliable_node = generator.choice(episode.select_damageable_nodes())
    episode.damaged_names.add(node)
    return node


def roll_back_disk(episode: Episode, generator: random.Random) -> Steps:
    if not (node := reserve_unreliable_node(episode, generator)):
        return
    cluster, data = episode.cluster, episode.cluster.get_data_directory(node)
    snapshot = data.with_name("snapshot")
    cluster.apply_action("pause", [node])
    cluster.wait_until_stopped(node)
    shutil.copytree(data, snapshot)
    cluster.apply_action("resume", [node])
    yield draw_duration(generator)
    # A simultaneous failover makes a recovery depend on the disk.
    names = [node] + ([episode.get_writer()] if generator.random() < 0.5 else [])
    cluster.apply_action("kill", names)
    logging.info("roll back %s", node)
    shutil.rmtree(data)
    snapshot.rename(data)
    cluster.start_processes(names)


def corrupt_file(path: Path, generator: random.Random) -> None:
    method = generator.choice(["overwrite", "overwrite", "overwrite", "zero", "truncate", "delete"])
    logging.info("%s %s", method, path)
    if method == "delete":
        path.unlink()
        return
    with path.open("r+b") as file:
        used_size = max(1, len(file.read().rstrip(b"\0")))
        if method == "truncate":
            file.truncate(generator.randrange(used_size))
            return
        for _ in range(generator.choice([1, 10])):
            offset = file.seek(generator.randrange(used_size))
            size = min(used_size - offset, generator.choice([1, 512, 4096]))
            file.write(bytes(size) if method == "zero" else generator.randbytes(size))


def corrupt_disk(episode: Episode, generator: random.Random) -> Steps:
    """Ends with a restart, so that no damage to the log stays undetected until a later episode."""
    if not (node := reserve_unreliable_node(episode, generator)):
        return
    cluster = episode.cluster
    cluster.may_exit.add(node)
    cluster.apply_action(generator.choice(["kill", "pause"]), [node])
    cluster.wait_until_stopped(node)
    paths = sorted(cluster.get_data_directory(node).glob(generator.choice(["wal-*", "pages-*", "pages-*", "*"])))
    for path in generator.sample(paths, min(len(paths), generator.choice([1, 3, 20]))):
        corrupt_file(path, generator)
    cluster.apply_action("resume", [node])
    cluster.start_processes([node])
    yield draw_duration(generator)
    yield from interrupt_processes(cluster, "kill", [node], 0)


def fill_disk(episode: Episode, generator: random.Random) -> Steps:
    """Moves a node's data to a file system with almost no free space, and later moves it back."""
    cluster = episode.cluster
    candidates = [
        name
        for name in cluster.select_names("storage")
        if name != episode.expendable_node and cluster.processes[name].site != episode.expendable_site
    ]
    if episode.mounted_node:
        return
    node = episode.mounted_node = generator.choice(candidates)
    data = cluster.get_data_directory(node)
    original = data.with_name("original")
    cluster.apply_action("kill", [node])
    cluster.may_exit.add(node)
    size = sum(path.stat().st_size + 4095 & ~4095 for path in data.iterdir()) + generator.choice([0, 8192, 1 << 20])
    logging.info("limit the disk of %s to %d bytes", node, size)
    data.rename(original)
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", data], check=True)
    try:
        shutil.copytree(original, data, dirs_exist_ok=True)
        shutil.rmtree(original)
        cluster.start_processes([node])
        yield 3 + draw_duration(generator)
    finally:
        cluster.apply_action("kill", [node])
        shutil.copytree(data, original, dirs_exist_ok=True)
        subprocess.run(["umount", "--lazy", data], check=True)
        original.replace(data)
    episode.mounted_node = None
    cluster.may_exit.remove(node)
    cluster.start_processes([node])


def find_libfaketime() -> Path | None:
    directories = [*os.environ.get("LD_LIBRARY_PATH", "").split(":"), *map(str, Path("/usr/lib").glob("*-linux-gnu"))]
    paths = [Path(directory, "faketime/libfaketimeMT.so.1") for directory in directories if directory]
    return next((path for path in paths if path.exists()), None)


def jump_clock(episode: Episode, generator: random.Random) -> Steps:
    """All clocks of one process jump forward. They return to the true time, and so jump backward, when it restarts."""
    cluster = episode.cluster
    name = generator.choice(cluster.select_names(generator.choice(["server", "server", "storage", "controller"])))
    if name in cluster.environments:
        return
    offset_path = cluster.directory / name / "clock_offset"

    def set_offset(seconds: int) -> None:
        logging.info("set the clock of %s to +%d s", name, seconds)
        offset_path.with_suffix(".new").write_text(f"+{seconds}\n")
        offset_path.with_suffix(".new").replace(offset_path)

    set_offset(offset := 0)
    cluster.environments[name] = {
        "LD_PRELOAD": str(find_libfaketime()),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    yield from interrupt_processes(cluster, "kill", [name], 0)
    yield 1
    if cluster.processes[name].kind == "server" and generator.random() < 0.6:
        yield from run_operator_command(cluster, 1.5, "switchover", "--to", name)
    for _ in range(3):
        set_offset(offset := offset + generator.choice([1, 3, 100, 86400]))
        yield 2
    del cluster.environments[name]
    yield from interrupt_processes(cluster, "kill", [name], 0)


def is_command_permitted(*command: str) -> bool:
    return shutil.which(command[0]) is not None and subprocess.run(command, capture_output=True).returncode == 0


def are_namespaces_permitted() -> bool:
    return is_command_permitted(
        "unshare",
        "--net",
        "--mount",
        "sh",
        "-c",
        "ip link add type bridge && ip link add type veth && nft add table ip t",
    )


def select_faults(binary: Path, has_namespaces: bool) -> tuple[list[Fault], list[str]]:
    """Returns the faults that this machine permits, and a message for each group that it does not."""
    faults: list[Fault] = [
        kill_writer,
        pause_writer,
        interrupt_servers,
        interrupt_storage,
        interrupt_controllers,
        interrupt_etcd,
        interrupt_site,
        kill_everything,
        restart_cleanly,
        switch_over,
        drain_node,
        replace_copies,
        wipe_node,
        wipe_site_and_node,
        roll_back_disk,
        corrupt_disk,
    ]
    is_sanitized = b"san.so" in subprocess.check_output(["ldd", binary])
    optional_groups: list[tuple[list[Fault], bool, str]] = [
        (
            [partition_site, partition_one_way, partition_writer, lose_packets],
            has_namespaces,
            "network namespaces or nftables are not permitted",
        ),
        (
            [fill_disk],
            is_command_permitted("unshare", "--mount", "mount", "-t", "tmpfs", "tmpfs", tempfile.gettempdir()),
            "mounting a tmpfs is not permitted",
        ),
        (
            [jump_clock],
            find_libfaketime() is not None and not is_sanitized,
            "libfaketime is missing, or the binary has a sanitizer that intercepts the same functions",
        ),
    ]
    skip_messages = []
    for group, is_permitted, reason in optional_groups:
        if is_permitted:
            faults += group
        else:
            skip_messages.append(f"{', '.join(fault.__name__ for fault in group)}: {reason}")
    return faults, skip_messages
