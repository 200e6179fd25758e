"""Real clusters, load and a reference PostgreSQL for the integration tests."""

from .cluster import BINARY, REPOSITORY, Cluster, run_hexad
from .load import Load
from .postgres import Postgres
from .waiting import wait_until

__all__ = ["BINARY", "REPOSITORY", "Cluster", "Load", "Postgres", "run_hexad", "wait_until"]
