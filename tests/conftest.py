"""Orders the tests by cost, admits them up to a budget of cores, and chooses their clusters' layout and file system."""

import collections
import functools
import json
import os
import tempfile
from pathlib import Path

import pytest

from scheduling import memory_disk
from scheduling.admission import Admission
from scheduling.requirements import find_requirements

# The seconds that the long groups take. `pytest --record-durations` updates it.
DURATIONS_FILE = Path(__file__).parent / "scheduling/durations.json"
MIN_RECORDED_DURATION_S = 20
DEFAULT_DURATION_S = 10
# Puts a timed test behind the long ones, so that its worker does not wait for the heavy ones to end.
TIMED_SORT_DURATION_S = 30


def get_group_name(node_id):
    """Returns the suffix that --dist loadgroup appends, or else the test's name."""
    _, separator, suffix = node_id.rpartition("@")
    return suffix if separator and "]" not in suffix else node_id.rpartition("::")[2]


@functools.cache
def get_requirements(item):
    return find_requirements(item.nodeid, item.path)


class Controller:
    """Owns what the workers share, and sums the durations."""

    def __init__(self, config):
        self.requests_file = tempfile.NamedTemporaryFile(prefix="hexad-admission-")
        self.tmpfs_directory = None if "DATA_DIRECTORY" in os.environ else memory_disk.mount_tmpfs()
        config.add_cleanup(self.requests_file.close)
        if self.tmpfs_directory:
            config.add_cleanup(lambda: memory_disk.unmount_tmpfs(Path(self.tmpfs_directory)))
        self.group_durations = collections.Counter()
        self.directory_durations = collections.Counter()

    def pytest_report_header(self):
        return f"tmpfs for cluster data: {self.tmpfs_directory or 'none'}"

    @pytest.hookimpl(optionalhook=True)
    def pytest_configure_node(self, node):
        node.workerinput.update(requests_file=self.requests_file.name, tmpfs_directory=self.tmpfs_directory)

    def pytest_runtest_logreport(self, report):
        self.group_durations[get_group_name(report.nodeid)] += report.duration
        self.directory_durations[report.nodeid.split("/")[1]] += report.duration

    def pytest_terminal_summary(self, terminalreporter):
        for name, duration in self.directory_durations.most_common():
            terminalreporter.write_line(f"tests/{name} occupied workers for {duration:.0f} s")

    def pytest_sessionfinish(self, session):
        if session.config.option.record_durations:
            durations = json.loads(DURATIONS_FILE.read_text()) | self.group_durations
            long_durations = {name: round(value) for name, value in durations.items()
                              if value >= MIN_RECORDED_DURATION_S}
            DURATIONS_FILE.write_text(json.dumps(long_durations, indent=0, sort_keys=True) + "\n")


class Scheduler:
    """Runs in each worker."""

    def __init__(self, requests_file):
        self.admission = Admission(Path(requests_file))
        self.queue_indexes = {}
        self.admitted_group = None

    @staticmethod
    def get_group(item):
        marker = item.get_closest_marker("xdist_group")
        return marker.args[0] if marker else item.nodeid

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        durations = json.loads(DURATIONS_FILE.read_text())
        heavy_groups = {self.get_group(item) for item in items if get_requirements(item).is_heavy}

        def get_sort_key(item):
            duration_s = durations.get(get_group_name(item.nodeid), DEFAULT_DURATION_S)
            return (self.get_group(item) not in heavy_groups,
                    -(TIMED_SORT_DURATION_S if get_requirements(item).is_timed else duration_s), self.get_group(item))

        items.sort(key=get_sort_key)
        self.queue_indexes = {item: index for index, item in enumerate(items)}

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item, nextitem):
        """Waits outside the test's timeout and duration. A group keeps its cores, as its cluster keeps running."""
        if self.admitted_group is None:
            self.admission.acquire_cores(self.queue_indexes[item], get_requirements(item))
            self.admitted_group = self.get_group(item)
        yield
        if nextitem is None or self.get_group(nextitem) != self.admitted_group:
            self.admission.release_cores()
            self.admitted_group = None


class ClusterEnvironment:
    """Sets the variables that the harnesses read, unless the user has."""

    def __init__(self, tmpfs_directory):
        self.tmpfs_directory = tmpfs_directory

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_protocol(self, item):
        requirements = get_requirements(item)
        with pytest.MonkeyPatch.context() as patch:
            if "HEXAD_TEST_ETCD_MEMBERS" not in os.environ:
                patch.setenv("HEXAD_TEST_ETCD_MEMBERS", str(requirements.etcd_member_count))
            if (self.tmpfs_directory and not requirements.needs_disk
                    and memory_disk.has_space_for_test(self.tmpfs_directory)):
                patch.setenv("DATA_DIRECTORY", self.tmpfs_directory)
            yield


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"update {DURATIONS_FILE.name}")


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        config.pluginmanager.register(Scheduler(config.workerinput["requests_file"]))
        tmpfs_directory = config.workerinput["tmpfs_directory"]
    else:
        config.pluginmanager.register(controller := Controller(config))
        tmpfs_directory = controller.tmpfs_directory
    config.pluginmanager.register(ClusterEnvironment(tmpfs_directory))
