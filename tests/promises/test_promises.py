"""Short runs of the promise check, on the release build and under the sanitizers."""

import json
import os
import subprocess
import warnings
from pathlib import Path

import pytest

from promise_check import faults
from promise_check.scenarios import SCENARIOS
from promise_check.schedule import Shard

REPOSITORY = Path(__file__).parents[2]
SHARDS = [Shard(number, 2) for number in (1, 2)]


def list_fault_names(shard):
    """Returns the faults and scenarios of `shard` that this machine permits."""
    permitted_faults, _ = faults.select_faults(REPOSITORY / "build/release/hexad", faults.are_namespaces_permitted())
    return [item.__name__ for items in (permitted_faults, SCENARIOS) for item in shard.select_items(items)]


def test_shards_contain_every_fault_once():
    expected_names = sorted(list_fault_names(Shard()))
    assert {scenario.__name__ for scenario in SCENARIOS} < set(expected_names)
    assert sorted(name for shard in SHARDS for name in list_fault_names(shard)) == expected_names


@pytest.mark.parametrize(
    "preset, flags, shard",
    [
        *[("release", ["--seed=1", "--duration=60", "--exhaustive", "--rate=5000"], shard) for shard in SHARDS],
        ("asan", ["--seed=2", "--duration=60", "--rate=1000"], None),
        ("tsan", ["--seed=3", "--duration=60", "--rate=500"], None),
        ("release", ["--seed=4", "--duration=60", "--rate=5000", "--proxy"], None),
        ("release", ["--seed=5", "--duration=60", "--rate=5000", "--log-nodes"], None),
        ("release", ["--seed=6", "--duration=20", "--rate=2000", "--restores=2"], None),
    ],
    ids=[*(f"release-{shard.number}" for shard in SHARDS), "asan", "tsan", "proxy", "log-nodes", "restores"],
)
@pytest.mark.timeout(1800)
def test_promises_hold_under_faults(preset, flags, shard, tmp_path):
    binary = REPOSITORY / "build" / preset / "hexad"
    assert binary.exists(), f"{binary} is missing: run cmake --preset {preset} && ninja -C build/{preset} hexad"
    # The processes get less CPU on a small machine, and need more under a sanitizer.
    has_few_cores = len(os.sched_getaffinity(0)) < 8
    time_scale = (1 if preset == "release" else 2) * (2 if has_few_cores else 1)
    if has_few_cores or preset == "tsan":
        flags = [*flags, "--small"]
    if shard:
        flags = [*flags, f"--shard={shard.number}/{shard.total}"]
    result = subprocess.run(
        [
            REPOSITORY / "scripts/check-promises",
            f"--binary={binary}",
            f"--time-scale={time_scale}",
            f"--output-directory={tmp_path}",
            *flags,
        ],
        capture_output=True,
        text=True,
    )
    print(result.stdout, result.stderr)
    assert result.returncode == 0
    if shard:
        [figures] = [json.loads(line) for line in result.stdout.splitlines() if line.startswith("{")]
        assert set(list_fault_names(shard)) <= set(figures["faults"])
    skipped_faults = [line for line in result.stdout.splitlines() if line.startswith("SKIPPED")]
    if skipped_faults:
        warnings.warn("\n".join(skipped_faults))
