"""Faults that drop packets between the sites' network namespaces."""

import random

from .cluster import SITES, Cluster
from .episode import Episode, Steps, draw_duration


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
