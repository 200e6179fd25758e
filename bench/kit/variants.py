"""The combinations of system, route and connection count that one measurement compares."""

import argparse
import dataclasses
import re

from .host import FLOOR, POSTGRES
from .layout import KitError, Layout
from .scenarios import Scenario

DIRECT = "direct"
PROXY = "proxy"
SOCKET = "socket"
DEFAULT_ROUTES = (DIRECT, PROXY)
ROUTES = (*DEFAULT_ROUTES, SOCKET)
# postgres_peer.sh permits 1,100.
MAX_POSTGRES_CONNECTIONS = 1024


@dataclasses.dataclass(frozen=True)
class Variant:
    label: str
    system: str
    route: str
    scenario: Scenario


def parse_connection_counts(text: str) -> tuple[str, list[int]]:
    if not (match := re.fullmatch(r"(?:([\w:-]+)=)?([1-9]\d*(?:,[1-9]\d*)*)", text)):
        raise argparse.ArgumentTypeError(f"expected [SYSTEM=|ROUTE=|SYSTEM:ROUTE=]COUNT[,COUNT...], got {text!r}")
    return match[1] or "", [int(count) for count in match[2].split(",")]


def list_variants(layout: Layout, systems: list[str], routes: list[str], scenario: Scenario,
                  connection_counts: dict[str, list[int]]) -> list[Variant]:
    """The most specific key of `connection_counts` applies. A system without a proxy always runs directly."""
    variants = []
    known_keys: set[str] = set()
    for system in systems:
        has_proxy = system == FLOOR or (system in layout.proxy_build_names and bool(layout.list_hosts("client")))
        # The floor's proxy has no Unix socket.
        system_routes = dict.fromkeys(PROXY if (system, route) == (FLOOR, SOCKET) else route for route in routes)
        for route in system_routes if has_proxy else [DIRECT]:
            keys = (f"{system}:{route}", system, *([] if system == POSTGRES else [route]), "")
            known_keys.update(keys)
            key = next((key for key in keys if key in connection_counts), "")
            counts = connection_counts.get(key, [scenario.connection_count])
            if system == POSTGRES and not key:
                counts = list(dict.fromkeys(min(count, MAX_POSTGRES_CONNECTIONS) for count in counts))
            label = system if system == POSTGRES else f"{system}, {route}"
            variants += [Variant(label + f", {count} connections" * (len(counts) > 1), system, route,
                                 dataclasses.replace(scenario, connection_count=count)) for count in counts]
    if unknown_keys := connection_counts.keys() - known_keys:
        raise KitError(f"--connections: {min(unknown_keys)!r} is none of {', '.join(sorted(known_keys - {''}))}")
    return variants
