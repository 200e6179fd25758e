"""What overlapping faults share. A fault yields the seconds until its next step, and finally undoes itself."""

import logging
import random
from collections import Counter
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from .cluster import Cluster
from .history import FullDisk

Steps = Generator[float, None, None]

_MAX_OLD_VOTES = 2
_MAX_VOTES_PER_SITE = 2


@dataclass
class Episode:
    """The faults between two recoveries of the cluster, and their budget (the fault model of docs/protocol.md).

    Data is destroyed only in one site and on one more node. Of those, two nodes or the whole site may be silently old.
    """

    cluster: Cluster
    get_writer: Callable[[], str]
    expendable_site: str
    expendable_node: str  # A storage node in another site.
    damaged_names: set[str] = field(default_factory=set)
    old_names: set[str] = field(default_factory=set)  # Rolled back or corrupted.
    full_disks: list[FullDisk] = field(default_factory=list)
    draining_names: set[str] = field(default_factory=set)
    reserved_names: set[str] = field(default_factory=set)  # A fault is working on their directories.

    def draw_expendable_nodes(self, generator: random.Random) -> list[str]:
        """Returns one storage node, two in different sites, or all of the expendable site."""
        site_nodes = self.cluster.select_names("storage", self.expendable_site)
        node = generator.choice(site_nodes)
        return generator.choice([[node], [self.expendable_node], [node, self.expendable_node], site_nodes])

    def charge_old_disks(self, names: list[str]) -> list[str]:
        """Returns as many of `names` as the budget allows to be silently old, and charges it for them."""
        charged_names = []
        for name in names:
            processes = [self.cluster.processes[other] for other in self.old_names | {name}]
            site_counts = Counter(process.site for process in processes if process.kind == "storage")
            if sum(min(count, _MAX_VOTES_PER_SITE) for count in site_counts.values()) <= _MAX_OLD_VOTES:
                self.old_names.add(name)
                charged_names.append(name)
        self.damaged_names.update(charged_names)
        return charged_names

    @contextmanager
    def reserve_directories(self, names: list[str]) -> Iterator[list[str]]:
        """Gives those of `names` that no other fault has reserved."""
        reserved_names = [name for name in names if name not in self.reserved_names]
        self.reserved_names.update(reserved_names)
        yield reserved_names
        self.reserved_names.difference_update(reserved_names)


Fault = Callable[[Episode, random.Random], Steps]


def draw_duration(generator: random.Random) -> float:
    """Durations lie on both sides of the lease, the silence timeout and the repair delays."""
    return generator.uniform(*generator.choice([(0, 1), (1, 3), (1, 3), (3, 8), (8, 14)]))


def draw_crash(generator: random.Random) -> str:
    """A process keeps its restart marker through a kill, and loses it with the power."""
    return generator.choice(["kill", "cut_power"])


def interrupt_processes(cluster: Cluster, action: str, names: list[str], duration: float) -> Steps:
    cluster.apply_action(action, names)
    yield duration
    if action == "pause":
        cluster.apply_action("resume", names)
    else:
        cluster.start_processes(names)


def start_in_any_order(cluster: Cluster, generator: random.Random, names: list[str]) -> Steps:
    names = generator.sample(names, len(names))
    for group in range(3):
        yield generator.uniform(0, 1.5)
        cluster.start_processes(names[group::3])


def run_operator_command(cluster: Cluster, duration: float, *arguments: str) -> Steps:
    """Other faults may block the command, and the manual says that interrupting one is harmless."""
    logging.info("hexad %s", " ".join(arguments))
    with cluster.spawn_command(*arguments) as command:
        try:
            yield duration
        finally:
            command.kill()
