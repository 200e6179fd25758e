"""Expected failures that need real processes. See journal/bugs/manual_contradictions.md."""

import re
import time

import psycopg
import pytest

from harness import REPOSITORY, Cluster, wait_until
from release_archive import extract_archive


class RequirementViolated(Exception):
    pass


KNOWN_ISSUE = pytest.mark.xfail(raises=RequirementViolated, strict=True, reason="a known issue")


@pytest.mark.parametrize("settings", [pytest.param({}, id="default"),
                                      pytest.param({"server.require_tls": False}, id="disabled", marks=KNOWN_ISSUE)])
def test_login_without_tls_is_refused(create_cluster, settings):
    cluster = create_cluster(nodes_per_site=2, replicas=0, settings=settings)
    try:
        connection = cluster.open_connection(cluster.wait_for_writer(), sslmode="disable", channel_binding="disable")
    except psycopg.OperationalError as error:
        assert "this server requires TLS" in str(error)
        return
    with connection:
        assert not connection.pgconn.ssl_in_use
    raise RequirementViolated("a login with sslmode=disable succeeded")


@pytest.mark.parametrize("is_reboot", [False, pytest.param(True, marks=KNOWN_ISSUE)])
def test_etcd_restarts_with_a_site_down(create_cluster, is_reboot):
    cluster = create_cluster(no_servers=True, nodes_per_site=2, replicas=0)
    cluster.wait_for_status(lambda status: not status["unhealthy_etcd_members"], "etcd has a leader")
    surviving_members = cluster.list_names("etcd", "a") + cluster.list_names("etcd", "b")
    cluster.cut_power("site-c")
    (cluster.cut_power if is_reboot else cluster.kill_processes)(*surviving_members)
    cluster.start_processes(*surviving_members)

    def has_leader(status):
        return not set(surviving_members) <= set(status["unhealthy_etcd_members"])

    def is_waiting_for_site(status):
        return "2 more of the members etcd-c1, etcd-c2, etcd-c3" in status["etcd_wait"]

    # The second sample shows that the wait outlasts several election timeouts.
    for delay_s in (0, 3):
        time.sleep(delay_s)
        if has_leader(cluster.wait_for_status(lambda status: has_leader(status) or is_waiting_for_site(status),
                                              "etcd has a leader or waits for site c")):
            return
    raise RequirementViolated("six of nine members run, and etcd waits for `hexad node declare-lost`")


@pytest.fixture
def version_1_cluster(tmp_path):
    """The stopped cluster of release 0.1.0."""
    stopped_cluster = Cluster(tmp_path / "cluster")
    extract_archive(REPOSITORY / "tests/integration/releases/0.1.0.tar.xz", stopped_cluster.directory)
    yield stopped_cluster
    stopped_cluster.destroy_cluster()


@KNOWN_ISSUE
def test_rolling_upgrade_across_format_versions_can_begin(version_1_cluster):
    """The first upgraded process must work with format version 1 in etcd, as 0.1.0 refuses any other.

    CI has no program of 0.1.0, so that refusal itself is not shown.
    """
    cluster = version_1_cluster

    def wait_for_log_match(name, pattern):
        return wait_until(lambda: re.search(pattern, cluster.read_log(name)), f"{name} logs {pattern!r}")[0]

    cluster.start_processes("etcd")
    cluster.wait_for_status(lambda status: not status["unhealthy_etcd_members"], "etcd has a leader")
    cluster.run_command("local", "start", "storage-a1", check=False)
    if wait_for_log_match("storage-a1", "listens on|stop every process of the older release") == "listens on":
        return
    cluster.start_processes("controller")
    cluster.wait_for_status(lambda status: status["controller"] and status["controller"] == status["active_controller"],
                            "the controller is active")
    if "raised the format version in etcd" in cluster.read_log("controller-a"):
        raise RequirementViolated("a storage node refuses format version 1 in etcd, and a controller raises it")
