"""Runs each script in the subdirectories. A script reproduces one bug on real processes.

`SCRIPT BINARY` exits with 0 if the bug is absent, 1 if it exists, and 2 if the set-up failed. A script that has the
line `# xfail: known issue` is expected to exit with 1, and all others with 0. PYTHONPATH must have `tests`.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

CASE_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = CASE_DIRECTORY.parents[1]
BINARY = Path(os.environ.get("HEXAD_BINARY", REPOSITORY / "build/release/hexad")).resolve()
SUPPORT_MODULES = {"backup_support", "harness", "link_faults", "link_rates", "query_cases", "reused_pages",
                   "site_network", "small_cluster", "status_page", "unread_requests"}
CASES = sorted(f"{path.parent.name}/{path.stem}" for path in CASE_DIRECTORY.glob("*/*.py")
               if path.stem not in SUPPORT_MODULES and path.parent.name != "support")
XFAIL_MARKER = "# xfail: known issue"
OPEN_CASES = {name for name in CASES if XFAIL_MARKER in (CASE_DIRECTORY / f"{name}.py").read_text().splitlines()}
TIMEOUT_S = 780


class BugExists(Exception):
    pass


def create_parameter(name):
    mark = pytest.mark.xfail(raises=BugExists, strict=True, reason="a known issue")
    return pytest.param(name, marks=[mark] if name in OPEN_CASES else [])


def list_documented_tests(*paths):
    """Returns the names of tests in the last column of the tables in `paths`."""
    lines = [line for path in paths for line in (REPOSITORY / path).read_text().splitlines() if line.startswith("| ")]
    return {name for line in lines for name in re.findall(r"KnownIssue\.\w+|test_\w+|\w+/\w+", line.split("|")[-2])}


def list_expected_ctest_failures():
    text = "\n".join(path.read_text() for path in REPOSITORY.glob("tests/**/CMakeLists.txt"))
    names = re.findall(r"add_test\(NAME KnownIssue\.(\w+)", text)
    names += " ".join(re.findall(r"hexad_add_known_issues\(\w+([^)]*)\)", text)).split()
    return {f"KnownIssue.{name}" for name in names}


def list_expected_pytest_failures():
    text = "\n".join(path.read_text() for path in REPOSITORY.glob("tests/integration/test_*.py"))
    return set(re.findall(r"(?:@|marks=)KNOWN_ISSUE\b.*?\ndef (test_\w+)", text, re.DOTALL))


def test_expected_failures_are_the_documented_ones():
    assert list_documented_tests("docs/known_issues.md", "docs/limits.md") == (
        OPEN_CASES | list_expected_ctest_failures() | list_expected_pytest_failures())


def test_readme_lists_every_known_issue():
    assert list_documented_tests("README.md") == list_documented_tests("docs/known_issues.md")


def run_case(name, *arguments):
    # SIGINT lets a script stop its cluster.
    command = ["timeout", "--signal=INT", "--kill-after=60", str(TIMEOUT_S), sys.executable,
               CASE_DIRECTORY / f"{name}.py", BINARY, *arguments]
    environment = os.environ | {"PYTHONPATH": str(CASE_DIRECTORY.parent)}
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment)
    if result.returncode == 2 and subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        pytest.skip(f"the set-up failed, and namespaces are not permitted: {result.stdout[-200:]}")
    # Python also exits with 1 after an uncaught exception.
    if result.returncode == 1 and "Traceback (most recent call last)" not in result.stdout:
        raise BugExists(result.stdout)
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("name", list(map(create_parameter, CASES)))
def test_case(name):
    run_case(name)


def test_late_wal_position_loses_no_commit_within_the_fault_model():
    run_case("quorum/late_position_no_longer_detects_rollback", "control")
