import pytest

from promise_check.audits import check_logs


@pytest.mark.parametrize(
    "line",
    [
        "==12==ERROR: AddressSanitizer: heap-use-after-free on address 0x602000000010",
        "WARNING: ThreadSanitizer: data race (pid=12)",
        "page.cc:10:5: runtime error: signed integer overflow",
        "page.cc:10: check failed: size > 0",
    ],
)
def test_finds_failure_report_in_process_log(tmp_path, line):
    log_path = tmp_path / "cluster/storage-a1/log"
    log_path.parent.mkdir(parents=True)
    log_path.write_text(f"info starting storage-a1\n{line}\n")
    assert [violation.detail for violation in check_logs(tmp_path)] == [f"{log_path}:2: {line}"]
