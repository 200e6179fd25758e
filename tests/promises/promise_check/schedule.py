"""Chooses and runs a seeded sequence of episodes: overlapping faults or one scenario, and then a recovery."""

import heapq
import itertools
import logging
import random
import time
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

from .cluster import SITES
from .episode import Episode, Fault, Steps
from .runbook import Operator
from .scenarios import LOG_SCENARIOS, SCENARIOS, Scenario

Item = TypeVar("Item")

_FAULTS_THAT_REMOVE_NO_FURTHER_COPY = {"drain_node", "fill_disk", "interrupt_controllers", "replace_copies"}


class Shard(NamedTuple):
    """One of `total` runs that together must inject every kind of fault."""

    number: int = 1
    total: int = 1

    def select_items(self, items: list[Item]) -> list[Item]:
        return list(dict.fromkeys(items))[self.number - 1::self.total]


def cycle_shuffled(items: list[Item], generator: random.Random) -> Iterator[Item]:
    """Yields every item once before it repeats any."""
    while True:
        yield from generator.sample(items, len(items))


class Schedule:
    def __init__(self, operator: Operator, faults: list[Fault], seed: int, shard: Shard) -> None:
        self.counts: Counter[str] = Counter()
        self._operator = operator
        self._cluster = operator.cluster
        self._random = random.Random(f"schedule/{seed}")
        own_faults, own_scenarios = shard.select_items(faults), shard.select_items(SCENARIOS)
        self._required_names = {item.__name__ for item in own_faults} | {item.__name__ for item in own_scenarios}
        self._faults = cycle_shuffled(faults, self._random)
        self._scenarios = cycle_shuffled(SCENARIOS, self._random)
        if shard.total > 1:
            # The shard's own kinds come first, and any others follow.
            self._faults = itertools.chain(self._random.sample(own_faults, len(own_faults)), self._faults)
            self._scenarios = itertools.chain(self._random.sample(own_scenarios, len(own_scenarios)), self._scenarios)

    def run_episodes(self, duration: float, is_exhaustive: bool) -> None:
        """With `is_exhaustive`, continues beyond `duration` until each fault and scenario of the shard has run."""
        deadline = time.monotonic() + duration
        if self._cluster.select_nodes(are_log_nodes=True):
            for scenario in LOG_SCENARIOS:
                self.run_scenario(scenario)
        is_scenario_next = False
        while time.monotonic() < deadline or (is_exhaustive and self._required_names - set(self.counts)):
            if is_scenario_next:
                self.run_scenario(next(self._scenarios))
            else:
                self._run_faults([next(self._faults) for _ in range(self._random.randint(2, 6))])
            is_scenario_next = not is_scenario_next and (self._random.random() < 0.5 or is_exhaustive)
            time.sleep(self._random.uniform(0, 1.5))

    def run_scenario(self, scenario: Scenario) -> None:
        self._operator.wait_for_health()
        self._operator.expect_commit("P2", "no fault")
        logging.info("== scenario %s", scenario.__name__)
        self.counts[scenario.__name__] += 1
        scenario(self._operator, random.Random(self._random.random()))
        self._operator.resume_all()
        self._operator.expect_commit("P2", "all faults ended")

    def _run_faults(self, faults: list[Fault]) -> None:
        site, other_site = self._random.sample(SITES, 2)
        episode = Episode(
            self._cluster,
            self._operator.get_writer,
            site,
            self._random.choice(self._cluster.select_names("storage", other_site)),
        )
        names = [fault.__name__ for fault in faults]
        logging.info("== faults %s", " ".join(names))
        self.counts.update(names)
        interleave_steps(
            [run_fault(fault, episode, self._random.uniform(0, 4), self._random.random()) for fault in faults]
        )
        # One full disk alone refuses nothing.
        if set(names) - _FAULTS_THAT_REMOVE_NO_FURTHER_COPY:
            self._operator.recorder.history.full_disks += episode.full_disks
        self._operator.resume_all()
        for node in sorted(episode.draining_names):
            self._operator.cancel_drain(node)
        if episode.damaged_names:
            self._operator.recover_from_damage()
        self._operator.expect_commit("P2", "all faults ended")


def run_fault(fault: Fault, episode: Episode, delay: float, seed: float) -> Steps:
    """Each fault has its own generator, so that the timing of one does not change the choices of another."""
    yield delay
    yield from fault(episode, random.Random(seed))


def interleave_steps(sequences: list[Steps]) -> None:
    """Runs one step at a time, so that a step's changes to a stopped process's files are atomic to other faults."""
    queue = [(time.monotonic(), index) for index in range(len(sequences))]
    try:
        while queue:
            due_time, index = heapq.heappop(queue)
            time.sleep(max(0.0, due_time - time.monotonic()))
            if (delay := next(sequences[index], None)) is not None:
                heapq.heappush(queue, (time.monotonic() + delay, index))
    finally:
        for sequence in sequences:
            sequence.close()
