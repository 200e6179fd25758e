"""Short runs of the promise check, on the release build and under the sanitizers."""

import os
import subprocess
import warnings
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.parametrize(
    "preset, flags",
    [
        ("release", ["--seed=1", "--duration=60", "--exhaustive", "--rate=5000"]),
        ("asan", ["--seed=2", "--duration=60", "--rate=1000"]),
        ("tsan", ["--seed=3", "--duration=60", "--rate=500"]),
        ("release", ["--seed=4", "--duration=60", "--rate=5000", "--proxy"]),
    ],
    ids=["release", "asan", "tsan", "proxy"],
)
@pytest.mark.timeout(1800)
def test_promises_hold_under_faults(preset, flags, tmp_path):
    binary = REPOSITORY / "build" / preset / "hexad"
    assert binary.exists(), f"{binary} is missing: run cmake --preset {preset} && ninja -C build/{preset} hexad"
    # The processes get less CPU on a small machine, and need more under a sanitizer.
    has_few_cores = len(os.sched_getaffinity(0)) < 8
    time_scale = (1 if preset == "release" else 2) * (2 if has_few_cores else 1)
    if has_few_cores or preset == "tsan":
        flags = [*flags, "--small"]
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
    skipped_faults = [line for line in result.stdout.splitlines() if line.startswith("SKIPPED")]
    if skipped_faults:
        warnings.warn("\n".join(skipped_faults))
