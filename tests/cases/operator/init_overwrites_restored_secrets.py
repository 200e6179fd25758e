#!/usr/bin/python3
"""On a new administration machine whose restored admin/ lacks ca.crt, `hexad init` replaces ca.key and the passwords.

Usage: NAME.py BINARY [control]. The control restores ca.crt too.
"""
import shutil
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    restored_directory = Path(cluster.get_directory("new_admin_host"), "admin")
    shutil.copytree(Path(cluster.admin_directory, "admin"), restored_directory)
    cluster.admin_directory = str(restored_directory.parent)
    if not is_control:
        (restored_directory / "ca.crt").unlink()
    secrets = {name: (restored_directory / name).read_text() for name in ("ca.key", "password", "status_password")}
    result = cluster.write_cluster_file()
    changed_names = [name for name, secret in secrets.items() if (restored_directory / name).read_text() != secret]
    return f"init exited with status {result.returncode}, and replaced {changed_names}" if changed_names else None


if __name__ == "__main__":
    run_case(find_fault)
