"""Faults on a healthy cluster, for which the promises determine whether writes succeed."""

import random
import time
from collections.abc import Callable

from .cluster import SITES
from .history import Requirement
from .runbook import Operator

Scenario = Callable[[Operator, random.Random], None]

_SILENCE_TIMEOUT = 1.5


def expect_commits(operator: Operator, promise: str, situation: str, duration: float) -> None:
    """Writes must succeed at once, and again after `duration`, when the cluster has reacted to the fault."""
    operator.expect_commit(promise, situation)
    with operator.expect(promise, f"{situation}, after the first commit", Requirement.AVAILABLE):
        time.sleep(duration)
        operator.wait_for_commit()
    operator.expect_commit(promise, situation)


def lose_site(operator: Operator, generator: random.Random) -> None:
    cluster = operator.cluster
    site = generator.choice([cluster.processes[operator.get_writer()].site, generator.choice(SITES)])
    action = generator.choice(["kill", "pause"] + (["partition"] * 2 if cluster.namespaces else []))
    if action == "partition":
        cluster.require_command("local", "partition", site)
    else:
        cluster.apply_action(action, cluster.select_names(site=site))
    expect_commits(operator, "P2", f"{action} of a site", generator.uniform(2, 8))
    if action == "partition":
        cluster.require_command("local", "heal")


def lose_site_and_node(operator: Operator, generator: random.Random) -> None:
    cluster = operator.cluster
    site, other_site = generator.sample(SITES, 2)
    cluster.apply_action("kill", cluster.select_names(site=site))
    time.sleep(generator.choice([0, 0, 7]))
    writer = [operator.get_writer()] if generator.random() < 0.5 else []
    cluster.apply_action("kill", [generator.choice(cluster.select_names("storage", other_site)), *writer])
    expect_commits(operator, "P2", "repair after a kill of a site and a node", 1)


def lose_write_quorum(operator: Operator, generator: random.Random) -> None:
    """Leaves one site and a single other storage node, so that repair cannot build a fourth copy."""
    cluster = operator.cluster
    site, other_site = generator.sample(SITES, 2)
    action = generator.choice(["kill", "pause"])
    cluster.apply_action(
        action, cluster.select_names("storage", site) + cluster.select_names("storage", other_site)[1:]
    )
    # No write that begins now can reach four copies, whether or not the writer has noticed.
    with operator.expect("P2", f"{action} of all but three copies", Requirement.REFUSING):
        time.sleep((_SILENCE_TIMEOUT + 4) * operator.time_scale)


def lose_writer(operator: Operator, generator: random.Random) -> None:
    action = generator.choice(["kill", "pause"])
    operator.cluster.apply_action(action, [operator.get_writer()])
    expect_commits(operator, "P3", f"{action} of the writer", 3 if action == "pause" else 0)


def lose_etcd(operator: Operator, generator: random.Random) -> None:
    operator.cluster.apply_action(generator.choice(["kill", "pause"]), operator.cluster.select_names("etcd"))
    expect_commits(operator, "P2", "etcd down", 4)


def move_copies(operator: Operator, generator: random.Random) -> None:
    node = generator.choice(operator.cluster.select_names("storage"))
    with operator.expect("P6", "drain of a node", Requirement.UNINTERRUPTED):
        operator.cluster.require_command("node", "drain", node)
        operator.wait_for_commit()
    operator.cancel_drain(node)


SCENARIOS: list[Scenario] = [lose_site, lose_site_and_node, lose_write_quorum, lose_writer, lose_etcd, move_copies]
