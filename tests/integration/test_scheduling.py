"""The rules by which tests/conftest.py schedules the other tests."""

import pytest

from scheduling.admission import select_next_request
from scheduling.requirements import find_requirements


def create_request(queue_index, core_count, is_running=False, is_heavy=False, is_timed=False):
    return {"queue_index": queue_index, "core_count": core_count, "is_running": is_running, "is_heavy": is_heavy,
            "is_timed": is_timed}


def test_small_request_does_not_overtake_one_that_waits_for_cores():
    requests = [create_request(2, 1), create_request(1, 3), create_request(0, 2, is_running=True)]
    assert select_next_request(requests, core_budget=4) is None
    assert select_next_request(requests, core_budget=5) is requests[1]


def test_request_beyond_the_budget_runs_alone():
    request = create_request(0, 3)
    assert select_next_request([request], core_budget=1) is request


def test_timed_request_waits_for_heavy_ones_and_delays_no_other():
    heavy, timed = create_request(0, 3, is_running=True, is_heavy=True), create_request(1, 1, is_timed=True)
    other = create_request(2, 1)
    assert select_next_request([heavy, timed], core_budget=8) is None
    assert select_next_request([heavy, timed, other], core_budget=8) is other
    assert select_next_request([timed, other], core_budget=8) is timed


@pytest.mark.parametrize("statement, expected_member_count", [
    ('run_local("kill", "storage-a1")', 3), ('run_local("kill", "site-c")', 9), ('run_local("kill", "all")', 9),
    ('run_local("kill", "etcd-b2")', 9), ('run_local("partition", "c")', 9),
])
def test_faults_in_an_imported_module_decide_the_etcd_members(tmp_path, statement, expected_member_count):
    (tmp_path / "group").mkdir()
    (tmp_path / "group/harness.py").write_text("# etcd\n")
    (tmp_path / "group/faults.py").write_text(statement)
    (tmp_path / "group/case.py").write_text("import harness\nfrom faults import find_fault\n")
    requirements = find_requirements("tests/cases/test_cases.py::test_case[group/case]", tmp_path / "test_cases.py")
    assert requirements.etcd_member_count == expected_member_count
