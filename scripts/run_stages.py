"""Builds, and runs the linters and tests. Exits with status 1 if any stage fails.

Builds, linters, CTest and fuzzers form one dependency graph. The tests on real processes follow as one pytest queue,
because a compiler beside them would cause timeouts. See journal/decisions/test_time.md.
"""

import argparse
import concurrent.futures
import dataclasses
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hexad"
# With this file CTest starts the longest tests first. A fresh clone gets it from the cache.
CTEST_COST_FILE = Path("build/release/Testing/Temporary/CTestCostData.txt")
PYTEST_DIRECTORIES = {
    "integration": ["tests/integration", "tests/bench"],
    "cases": ["tests/cases"],
    "promises": ["tests/promises"],
}
SELECTABLE_STAGES = ["build", "lint", "unit", "fuzz", *PYTEST_DIRECTORIES]
PYTEST_NO_TESTS_STATUS = 5


@dataclasses.dataclass
class Stage:
    name: str
    command: str
    # These must pass first.
    dependencies: list[str] = dataclasses.field(default_factory=list)
    # These must only end first, if they run at all.
    predecessors: list[str] = dataclasses.field(default_factory=list)
    runs_alone: bool = False


@dataclasses.dataclass
class Outcome:
    verdict: str  # "passed", "FAILED", "skipped" or "no match"
    duration_s: float = 0


def count_jobs(cores_per_job: int, mebibytes_per_job: int) -> int:
    return int(subprocess.check_output(["scripts/count-jobs", str(cores_per_job), str(mebibytes_per_job)]))


def count_workers() -> int:
    """A worker's cluster preallocates up to 1.2 GiB. tests/conftest.py keeps the running tests within the cores."""
    free_gibibytes = min(shutil.disk_usage(path).free for path in ("/var/tmp", tempfile.gettempdir())) >> 30
    return max(1, min(len(os.sched_getaffinity(0)) * 7 // 8, count_jobs(1, 4000), free_gibibytes * 2 // 3))


def define_stages(arguments: argparse.Namespace) -> list[Stage]:
    """Returns the selected stages and their dependencies, each after those that it waits for."""
    # CTest, the linters and one build run together. The last two are nice, so they take only the idle cores.
    job_count = count_jobs(1, 3500)

    def build_preset(preset: str, target: str) -> str:
        return (f"cmake --preset {preset} -DHEXAD_BUILD_TESTS=ON >/dev/null && "
                f"nice -n 19 ninja --quiet -C build/{preset} -j {job_count} {target}")

    def run_ctest(directory: str) -> str:
        pattern = "|".join(map(re.escape, arguments.test_names))
        selection = f"-R {shlex.quote(pattern)}" if pattern else "--no-tests=error"
        return f"ctest --test-dir {directory} --output-on-failure --timeout 900 --parallel {job_count} {selection}"

    stages = [
        Stage("build", "scripts/build --tests", runs_alone=True),
        Stage("unit", run_ctest("build/release"), ["build"]),
        Stage("lint", "nice -n 19 scripts/lint", ["build"]),
        Stage("fuzz build", build_preset("fuzz", "fuzz_test"), ["build"]),
        Stage("fuzz", run_ctest("build/fuzz/tests/fuzz"), ["fuzz build"]),
        Stage("asan build", build_preset("asan", "hexad"), ["build"], ["fuzz build"]),
        Stage("tsan build", build_preset("tsan", "hexad"), ["build"], ["asan build"]),
    ]
    selected_names = {"build", *arguments.stages}
    selected_names |= {"fuzz build"} if "fuzz" in selected_names else set()
    selected_names |= {"asan build", "tsan build"} if "promises" in selected_names else set()
    stages = [stage for stage in stages if stage.name in selected_names]
    if directories := [path for name, paths in PYTEST_DIRECTORIES.items() if name in selected_names for path in paths]:
        command = ["/usr/bin/python3", "-m", "pytest", "-ra", "--durations=20", "--dist=loadgroup",
                   f"--numprocesses={arguments.workers or count_workers()}", *directories]
        if arguments.test_names:
            # pytest prints PATH::NAME@GROUP, and -k matches only the name.
            names = [name.rpartition("::")[2].partition("@")[0] for name in arguments.test_names]
            command += ["-k", " or ".join(names)]
        stages.append(Stage("pytest", shlex.join(command), ["build"], [stage.name for stage in stages], True))
    return stages


class StageRunner:
    def __init__(self, has_test_filter: bool) -> None:
        self._has_test_filter = has_test_filter
        self._futures: dict[str, concurrent.futures.Future[Outcome]] = {}
        self._output_lock = threading.Lock()
        self._is_interrupted = False

    def run_stages(self, stages: list[Stage]) -> dict[str, Outcome]:
        with concurrent.futures.ThreadPoolExecutor(len(stages)) as executor:
            for stage in stages:
                awaited = {name: self._futures[name] for name in stage.dependencies + stage.predecessors
                           if name in self._futures}
                self._futures[stage.name] = executor.submit(self._run_stage, stage, awaited)
            try:
                return {name: future.result() for name, future in self._futures.items()}
            except KeyboardInterrupt:
                # The running stages have received the same signal.
                self._is_interrupted = True
                raise

    def _run_stage(self, stage: Stage, awaited: dict[str, concurrent.futures.Future[Outcome]]) -> Outcome:
        verdicts = {name: future.result().verdict for name, future in awaited.items()}
        if self._is_interrupted or any(verdicts[name] != "passed" for name in stage.dependencies):
            return Outcome("skipped")
        with self._output_lock:
            print(f"== {stage.name}", flush=True)
        start_time = time.monotonic()
        # A stage that runs beside others prints its output at its end.
        with tempfile.TemporaryFile("w+", errors="replace") as log_file:
            status = subprocess.call(stage.command, shell=True, stdout=None if stage.runs_alone else log_file,
                                     stderr=subprocess.STDOUT)
            log_file.seek(0)
            output = log_file.read()
        outcome = Outcome("passed" if status == 0 else "FAILED", time.monotonic() - start_time)
        has_no_tests = "No tests were found" in output or (stage.name, status) == ("pytest", PYTEST_NO_TESTS_STATUS)
        if self._has_test_filter and has_no_tests:
            outcome.verdict = "no match"
        with self._output_lock:
            print(f"{output}== {stage.name} {outcome.verdict} in {outcome.duration_s:.0f} s", flush=True)
        return outcome


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("stages", nargs="*", metavar="STAGE",
                        help=f"{', '.join(SELECTABLE_STAGES)} (all; with --test, those that need no sanitizer)")
    parser.add_argument("--test", action="append", default=[], dest="test_names", metavar="NAME",
                        help="run only the tests whose names contain NAME; may be repeated")
    parser.add_argument("--workers", type=int, help="how many clusters may run at a time (7/8 of the cores)")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.stages) - set(SELECTABLE_STAGES):
        parser.error(f"unknown stages {sorted(unknown_names)}; expected some of {SELECTABLE_STAGES}")
    arguments.stages = arguments.stages or (["unit", "integration", "cases"] if arguments.test_names
                                            else SELECTABLE_STAGES)
    return arguments


def copy_if_exists(source: Path, destination: Path) -> None:
    if source.exists():
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, destination)


def main() -> int:
    arguments = parse_arguments()
    start_time = time.monotonic()
    runs_all_unit_tests = "unit" in arguments.stages and not arguments.test_names
    if runs_all_unit_tests:
        copy_if_exists(CACHE_DIRECTORY / CTEST_COST_FILE.name, CTEST_COST_FILE)
    outcomes = StageRunner(bool(arguments.test_names)).run_stages(define_stages(arguments))
    if runs_all_unit_tests:
        copy_if_exists(CTEST_COST_FILE, CACHE_DIRECTORY / CTEST_COST_FILE.name)

    for name, outcome in outcomes.items():
        print(f"{name:<12}{outcome.verdict:<10}{outcome.duration_s:6.0f} s")
    if failed_names := [name for name, outcome in outcomes.items() if outcome.verdict in ("FAILED", "skipped")]:
        print(f"FAILED: {', '.join(failed_names)}. To repeat a test: scripts/test [STAGE] --test NAME")
        return 1
    if arguments.test_names and not any(outcomes.get(name, Outcome("")).verdict == "passed"
                                        for name in ("unit", "fuzz", "pytest")):
        print(f"FAILED: no test of the stages {arguments.stages} matches {arguments.test_names}")
        return 1
    print(f"All checks passed in {time.monotonic() - start_time:.0f} s")
    return 0


if __name__ == "__main__":
    sys.exit(main())
