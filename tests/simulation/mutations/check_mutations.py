#!/usr/bin/python3
"""Checks that the simulator detects each deliberate bug of bugs.toml, with the expected message."""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BUGS = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())


def check_names() -> None:
    injected_names = {name for path in (REPOSITORY / "src").rglob("*.cc")
                      for name in re.findall(r'IsBugInjected\("(\w+)"\)', path.read_text())}
    if injected_names != set(BUGS):
        sys.exit(f"bugs without an injection point: {sorted(set(BUGS) - injected_names)}; "
                 f"injection points that bugs.toml lacks: {sorted(injected_names - set(BUGS))}")


def find_failure(name: str, arguments: argparse.Namespace) -> str | None:
    """Returns the first failure that matches the bug's expected message."""
    bug = BUGS[name]

    def search_output(pattern: str, program: str, *flags: str) -> str | None:
        result = subprocess.run([arguments.build_directory / program, *flags],
                                env=os.environ | {"HEXAD_INJECTED_BUG": name},
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
        match = re.search(f"^{pattern}.*({bug['expected']}).*", result.stdout, re.MULTILINE)
        return match[0] if match and result.returncode != 0 else None

    if "test_filter" in bug:
        return search_output("", bug.get("program", "mutated_cluster_test"), f"--gtest_filter={bug['test_filter']}")
    for seed in range(1, arguments.seeds + 1):
        if failure := search_output(r"seed \d+ failed: ", "mutated_simulate", f"--seed={seed}"):
            return failure
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS), help="the bugs to inject (all)")
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build/release")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seeds", type=int, default=20000, help="the limit for each bug (%(default)s)")
    parser.add_argument("--quick", action="store_true", help="omit the bugs that have is_rare set")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(BUGS):
        parser.error(f"bugs.toml lacks {sorted(unknown_names)}")
    check_names()
    names = [name for name in arguments.names if not (arguments.quick and BUGS[name].get("is_rare"))]
    missed_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for name, failure in zip(names, executor.map(lambda name: find_failure(name, arguments), names)):
            print(f"{name}: {failure or 'NOT DETECTED'}", flush=True)
            missed_count += failure is None
    print(f"{missed_count} of {len(names)} deliberate bugs were not detected")
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
