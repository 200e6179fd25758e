"""What a test needs from the machine."""

import dataclasses
import functools
import re
from pathlib import Path

# A source that matches may stop or inspect etcd members, by name or with their site, so it gets the default nine.
ETCD_PATTERN = re.compile(r'etcd|"member"|"all"|site-|"partition"|partition_site|list_names\((site|\))')
IMPORT_PATTERN = re.compile(r"^(?:from|import) (\w+)", re.MULTILINE)

# The following patterns are searched in a test's id.
# These cover O_DIRECT, the latency of fsync, and the allocation of files on a real file system.
DISK_PATTERN = re.compile(r"^tests/promises/|test_case\[disks/|test_(crash_recovery|write_path|upgrade)\.py")
# These start first.
HEAVY_PATTERN = re.compile(r"test_promises_hold_under_faults|test_bundle_measures|test_scenario_reports")
# These must move tens or hundreds of MiB within a wall-clock limit, so they run only while no heavy test does.
TIMED_PATTERN = re.compile(r"blocks_urgent_repair|silent_replica|fill_disks_behind|during_catch_up|"
                           r"old_snapshot_stalls|each_reused_page|oversized_commit_ignores|waits_for_cache_without|"
                           r"writers_outpace|pinned_snapshots_block|page_reads_scan|wide_cells_exceed")

HEAVY_CORE_COUNT = 3.0
CLUSTER_CORE_COUNT = 0.7
SIX_ETCD_MEMBERS_CORE_COUNT = 0.6
LOAD_CORE_COUNT = 0.7


@dataclasses.dataclass(frozen=True)
class Requirements:
    core_count: float
    etcd_member_count: int
    needs_disk: bool
    is_heavy: bool
    is_timed: bool


@functools.cache
def read_with_imports(path: Path) -> str:
    """Returns the source of `path`, and of the modules beside it that it imports, except the harness."""
    source = path.read_text()
    imported_paths = {path.with_name(f"{name}.py") for name in IMPORT_PATTERN.findall(source) if name != "harness"}
    return source + "".join(read_with_imports(imported) for imported in imported_paths if imported.exists())


def find_requirements(test_id: str, path: Path) -> Requirements:
    """`path` is the test's module."""
    if case := re.search(r"::test_case\[(.+)\]", test_id):
        path = path.parent / f"{case[1]}.py"
    source = read_with_imports(path)
    # Only a case has a source of its own.
    concerns_etcd = path.name == "test_cases.py" or bool(ETCD_PATTERN.search(source))
    is_heavy, is_timed = bool(HEAVY_PATTERN.search(test_id)), bool(TIMED_PATTERN.search(test_id))
    # The operator cases deploy three members, unless they ask for more.
    has_nine_members = concerns_etcd and (path.parent.name != "operator" or "members_per_site=3" in source)
    has_load = is_timed or bool(re.search("start_load|pgbench", source))
    core_count = CLUSTER_CORE_COUNT + SIX_ETCD_MEMBERS_CORE_COUNT * has_nine_members + LOAD_CORE_COUNT * has_load
    return Requirements(core_count=HEAVY_CORE_COUNT if is_heavy else core_count,
                        etcd_member_count=9 if concerns_etcd else 3, needs_disk=bool(DISK_PATTERN.search(test_id)),
                        is_heavy=is_heavy, is_timed=is_timed)
