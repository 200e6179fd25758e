#!/usr/bin/python3
"""Checks that the simulator detects each deliberate bug of bugs.toml, with the expected message."""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = REPOSITORY / "build/mutations"
BUGS = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())


def check_names():
    injected_names = {name for path in (REPOSITORY / "src").rglob("*.cc")
                      for name in re.findall(r'IsBugInjected\("(\w+)"\)', path.read_text())}
    if injected_names != set(BUGS):
        sys.exit(f"bugs without an injection point: {sorted(set(BUGS) - injected_names)}; "
                 f"injection points that bugs.toml lacks: {sorted(injected_names - set(BUGS))}")


def find_failure(name, arguments):
    """Returns the first failure that matches the bug's expected message, or None."""
    bug = BUGS[name]

    def search_output(pattern, program, *flags):
        result = subprocess.run([BUILD_DIRECTORY / program, *flags], env=os.environ | {"HEXAD_INJECTED_BUG": name},
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
        match = re.search(f"^{pattern}.*({bug['expected']}).*", result.stdout, re.MULTILINE)
        return match[0] if match and result.returncode != 0 else None

    if "test_filter" in bug:
        return search_output("", "simulated_cluster_test", f"--gtest_filter={bug['test_filter']}")
    batch_size = 4 * arguments.jobs
    for first_seed in range(1, arguments.seeds + 1, batch_size):
        if failure := search_output(r"seed \d+ failed: ", "hexad_simulate", f"--seed={first_seed}",
                                    f"--seeds={batch_size}", f"--max-failures={batch_size}",
                                    f"--jobs={arguments.jobs}"):
            return failure
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS), help="the bugs to inject (all)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seeds", type=int, default=20000, help="the limit for each bug (%(default)s)")
    parser.add_argument("--names-only", action="store_true", help="only compare bugs.toml with the source")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(BUGS):
        parser.error(f"bugs.toml lacks {sorted(unknown_names)}")
    check_names()
    if arguments.names_only:
        return 0
    subprocess.run(["cmake", "--preset", "mutations"], cwd=REPOSITORY, stdout=subprocess.DEVNULL, check=True)
    subprocess.run(["ninja", "--quiet", "-C", BUILD_DIRECTORY, f"-j{arguments.jobs}", "hexad_simulate",
                    "simulated_cluster_test"], check=True)
    missed_count = 0
    for name in arguments.names:
        failure = find_failure(name, arguments)
        print(f"{name}: {failure or 'NOT DETECTED'}", flush=True)
        missed_count += failure is None
    print(f"{missed_count} of {len(arguments.names)} deliberate bugs were not detected")
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
