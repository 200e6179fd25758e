"""Shared code of the cases that choose their own kind of cluster."""
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from cases.support.deployed_cluster import SITES, DeployedCluster
from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import enter_private_namespaces, print_log, wait_until

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
