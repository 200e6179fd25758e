"""The S3 store, against MinIO."""

import os
import re
import signal
import subprocess

import pytest

from backups import get_restore_flags, wait_for_backup
from harness import REPOSITORY, run_hexad, wait_until
from harness.minio import BUCKET, SECRET_ACCESS_KEY, Minio, find_minio


@pytest.fixture
def minio(tmp_path, monkeypatch):
    binary = find_minio()
    if binary is None:
        pytest.skip("neither minio nor micromamba is installed")
    server = Minio(binary, tmp_path / "minio")
    for name, value in server.get_variables().items():
        monkeypatch.setenv(name, value)
    yield server
    server.kill_process()


def run_contract_tests(minio):
    result = subprocess.run([REPOSITORY / "build/release/backup_test", "--gtest_filter=*/s3"], text=True,
                            env=os.environ | {"HEXAD_TEST_S3_ENDPOINT": minio.endpoint}, capture_output=True)
    assert result.returncode == 0 and "PASSED  ] 3 tests" in result.stdout, result.stdout + result.stderr


def count_entries_of_deleted_object(minio):
    """Returns the numbers of versions and delete markers of the object that the contract tests delete."""
    listing = minio.send_request("GET", f"{BUCKET}?versions=")
    assert "/v/c/2</Key>" in listing
    return [sum("/v/c/1</Key>" in entry for entry in re.findall(f"<{tag}>.*?</{tag}>", listing))
            for tag in ("Version", "DeleteMarker")]


def test_store_keeps_the_contract(minio):
    run_contract_tests(minio)


def test_deletion_frees_the_space_of_a_bucket_with_versioning(minio):
    minio.send_request("PUT", f"{BUCKET}?versioning=",
                       b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
    run_contract_tests(minio)
    assert count_entries_of_deleted_object(minio) == [0, 0]


def test_store_keeps_the_contract_with_object_lock(minio):
    minio.send_request("DELETE", BUCKET)
    minio.send_request("PUT", BUCKET, headers={"x-amz-bucket-object-lock-enabled": "true"})
    minio.send_request("PUT", f"{BUCKET}?object-lock=",
                       b"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>"
                       b"<DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>"
                       b"</Rule></ObjectLockConfiguration>")
    run_contract_tests(minio)
    version_count, marker_count = count_entries_of_deleted_object(minio)
    assert version_count == 1 and marker_count > 0


@pytest.mark.parametrize("bucket, secret, message", [
    ("absent", SECRET_ACCESS_KEY, "NoSuchBucket"), (BUCKET, "mistyped-secret", "SignatureDoesNotMatch")])
def test_unusable_store_is_refused_at_once(minio, tmp_path, monkeypatch, bucket, secret, message):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secret)
    result = run_hexad("local", "up", "--dir", tmp_path / "cluster", "--backup", f"s3://{bucket}/prefix", check=False)
    assert result.returncode == 1 and message in result.stderr and secret not in result.stderr
    assert not (tmp_path / "cluster/cluster.toml").exists()


def test_commits_continue_while_the_store_hangs_and_are_restored(minio, create_cluster):
    url = f"s3://{BUCKET}/some/prefix"
    source = create_cluster(backup=url, replicas=1, nodes_per_site=2)
    connection = source.open_connection()
    connection.execute("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    minio.process.send_signal(signal.SIGSTOP)
    with connection.cursor().copy("COPY notes FROM STDIN") as copy:
        for row_id in range(20_000):
            copy.write_row((row_id, os.urandom(250).hex()))
    wait_until(lambda: "BEHIND: the store is slow" in source.run_command("status").stdout, "the status has the cause")
    connection.execute("DELETE FROM notes WHERE id < 100")
    minio.process.send_signal(signal.SIGCONT)
    assert wait_for_backup(source)["gap_count"] == 0
    assert "intact" in source.run_command("backup", "verify").stdout
    expected_rows = connection.execute("SELECT * FROM notes ORDER BY id").fetchall()
    source.bring_down()

    restored = create_cluster(**get_restore_flags(source, url))
    assert restored.open_connection().execute("SELECT * FROM notes ORDER BY id").fetchall() == expected_rows
    restored.verify_copies()
    for cluster in (source, restored):
        for path in [*cluster.directory.glob("*/log"), *cluster.directory.rglob("*.toml")]:
            assert SECRET_ACCESS_KEY not in path.read_text(errors="replace")
