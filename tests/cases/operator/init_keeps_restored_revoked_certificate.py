#!/usr/bin/python3
"""`init` keeps the revoked certificates of a restored backup, although etcd answers.

Usage: NAME.py BINARY [control]. The control restores nothing.
"""
from pathlib import Path

from harness import Cluster, run_case, wait_until

SERVER = "server-c1"


def read_credentials(cluster: Cluster) -> dict[Path, str]:
    return {file: file.read_text() for file in Path(cluster.admin_directory).glob("*/credentials.pem")}


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    backup = read_credentials(cluster)
    cluster.stop_processes(SERVER)
    cluster.check_command("certificates", "revoke", SERVER)
    cluster.check_command("certificates", "revoke", "admin")
    if not is_control:
        for file, text in backup.items():
            file.write_text(text)

    def list_replaced_names() -> list[str]:
        cluster.check_command("init")
        return sorted(file.parent.name for file, text in read_credentials(cluster).items() if text != backup[file])

    # A revocation takes effect within 5 s, and `init` ignores an etcd that answers late.
    if not wait_until(lambda: list_replaced_names() == ["admin", SERVER], 60):
        return f"expected new certificates for admin and {SERVER}, got new ones for {list_replaced_names()}"
    credentials = read_credentials(cluster)
    cluster.check_command("init")
    if read_credentials(cluster) != credentials:
        return "a further `init` replaced valid credentials"
    cluster.deploy_processes(SERVER)
    cluster.check_command("status", "--wait", "90")
    return None


if __name__ == "__main__":
    run_case(find_fault)
