"""Faults of the session proxies, for a run whose clients use them."""

import random

from .cluster import SITES
from .episode import Episode, Steps, draw_duration, interrupt_processes
from .network_faults import drop_packets, match_source


def draw_proxies(episode: Episode, generator: random.Random) -> list[str]:
    proxies = episode.cluster.select_names("proxy")
    return generator.sample(proxies, generator.randint(1, len(proxies)))


def kill_proxies(episode: Episode, generator: random.Random) -> Steps:
    return interrupt_processes(episode.cluster, "kill", draw_proxies(episode, generator), generator.uniform(0, 3))


def pause_proxies(episode: Episode, generator: random.Random) -> Steps:
    return interrupt_processes(episode.cluster, "pause", draw_proxies(episode, generator), draw_duration(generator))


def cut_off_proxy(episode: Episode, generator: random.Random) -> Steps:
    """Drops the requests, the replies or both, on a proxy's open connections to the servers."""
    cluster = episode.cluster
    proxy = cluster.processes[generator.choice(cluster.select_names("proxy"))]
    server_ports = {cluster.processes[name].port for name in cluster.select_names("server")}
    ports = ", ".join(map(str, cluster.list_connected_ports(proxy.name, server_ports) or [0]))
    requests = [(site, f"{match_source(cluster, proxy.site)} tcp sport {{ {ports} }}") for site in SITES]
    replies = [(proxy.site, f"tcp dport {{ {ports} }}")]
    return drop_packets(cluster, generator, generator.choice([requests, replies, requests + replies]))
