"""Fixtures for tests with real processes. Each cluster has ports of its own, so tests run in parallel."""

import contextlib
import functools
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import DEFAULT_TIMEOUT_S, Cluster, Load, Postgres
from harness.cluster_directory import create_data_directory, get_etcd_flags


@functools.cache
def can_create_namespaces():
    command = ["unshare", "--net", "--mount", "ip", "link", "add", "type", "veth"]
    return subprocess.run(command, capture_output=True).returncode == 0


@contextlib.contextmanager
def open_cluster_factory(tmp_path_factory):
    with contextlib.ExitStack() as cleanup:
        def create_cluster(**options):
            if options.get("netns") and not can_create_namespaces():
                pytest.skip("network namespaces are not permitted")
            parent_directory = Path(create_data_directory("hexad_test_"))
            cleanup.callback(shutil.rmtree, parent_directory)
            new_cluster = Cluster(parent_directory / "cluster", **get_etcd_flags() | options)
            new_cluster.log_directory = tmp_path_factory.mktemp("hexad") / "cluster-logs"
            cleanup.callback(new_cluster.destroy_cluster)
            new_cluster.bring_up()
            return new_cluster

        yield create_cluster


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that takes the options of Cluster, and returns a running cluster for this test."""
    with open_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A running cluster that the module's tests share: nine storage nodes, a writer and two replicas.

    Its tests pause no process, so a slow login or a slow disk is not treated as a failure.
    """
    with open_cluster_factory(tmp_path_factory) as factory:
        shared_cluster = factory(settings={"server.silence_timeout": "25s"})
        shared_cluster.connect_timeout_s = DEFAULT_TIMEOUT_S
        yield shared_cluster


@pytest.fixture(params=["direct", "proxy"])
def route(request, cluster):
    """Runs a test twice on the shared cluster. It must precede any fixture that connects."""
    cluster.uses_proxy = request.param == "proxy"
    yield request.param
    cluster.uses_proxy = False


@pytest.fixture
def start_load():
    """A function that takes the arguments of Load, and returns once its commits are being acknowledged."""
    with contextlib.ExitStack() as cleanup:
        def start(dsn, **flags):
            load = Load(dsn, **flags)
            cleanup.callback(load.kill_process)
            load.wait_for_commits()
            return load

        yield start


@pytest.fixture(scope="session")
def postgres():
    server = Postgres()
    try:
        server.start_server()
        yield server
    finally:
        server.destroy_server()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """With --dist loadgroup, keeps the tests that share a module's cluster on one worker, and spreads the others."""
    for item in items:
        if "cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))
