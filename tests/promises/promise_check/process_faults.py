"""Faults that stop processes, and administration commands at bad times."""

import random

from .cluster import SITES
from .episode import (
    Episode,
    Steps,
    draw_crash,
    draw_duration,
    interrupt_processes,
    run_operator_command,
    start_in_any_order,
)


def interrupt_randomly(episode: Episode, generator: random.Random, names: list[str]) -> Steps:
    action = generator.choice(["kill", "cut_power", "pause"])
    return interrupt_processes(episode.cluster, action, names, draw_duration(generator))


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
    episode.cluster.apply_action(draw_crash(generator), episode.cluster.processes)
    yield from start_in_any_order(episode.cluster, generator, list(episode.cluster.processes))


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
