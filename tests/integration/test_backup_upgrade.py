"""The current build restores the backups of earlier builds."""

import json
import tarfile
from pathlib import Path

import pytest

from backup_archive import EXPECTATIONS_FILE, read_state
from backups import RESTORED_FLAGS, get_restore_error

ARCHIVES = sorted(Path(__file__).with_name("releases").glob("backups/*.tar.xz"))


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name.removesuffix(".tar.xz"))
def test_backup_of_earlier_build_restores_exactly(create_cluster, tmp_path, archive):
    with tarfile.open(archive) as contents:
        contents.extractall(tmp_path)
    expectations = json.loads((tmp_path / EXPECTATIONS_FILE).read_text())
    url, key_file = f"file://{tmp_path}/store", tmp_path / "backup_key"
    assert any(tmp_path.glob("store/*/runs/*")) and expectations["targets"]
    for target in expectations["targets"]:
        restored = create_cluster(**RESTORED_FLAGS, restore_from=url, backup_key=key_file, **target["flags"])
        assert read_state(restored) == target["state"], target["flags"]
        restored.verify_copies()
        restored.bring_down()

    error = get_restore_error(tmp_path / "gap", url, key_file, "--to-time", expectations["gap_time"])
    assert "out of the backup's range" in error
    for expected_range in expectations["ranges"]:
        assert f"{expected_range['earliest_time']} to {expected_range['latest_time']}" in error
