"""Real clusters, load and a reference PostgreSQL for the integration tests."""

from .cluster import Cluster
from .cluster_directory import BINARY, REPOSITORY, run_hexad
from .load import Load
from .postgres import Postgres
from .waiting import DEFAULT_TIMEOUT_S, wait_until

__all__ = ["BINARY", "DEFAULT_TIMEOUT_S", "REPOSITORY", "Cluster", "Load", "Postgres", "run_hexad", "wait_until"]
