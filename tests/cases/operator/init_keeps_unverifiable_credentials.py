#!/usr/bin/python3
"""`hexad init` keeps admin credentials that still parse, but have a damaged signature or key.

Usage: NAME.py BINARY [control]. The control truncates the file instead, which `init` repairs.
"""
from pathlib import Path

from harness import Cluster, run_case


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster()
    credentials_file = Path(cluster.admin_directory, "admin", "credentials.pem")
    pem = credentials_file.read_text()
    offsets = {"signature": pem.index("-----END CERTIFICATE") - 20, "key": pem.index("BEGIN PRIVATE KEY-----") + 80}
    faults = []
    for part, offset in offsets.items():
        offset += pem[offset] == "\n"
        suffix = "" if is_control else ("B" if pem[offset] == "A" else "A") + pem[offset + 1:]
        credentials_file.write_text(pem[:offset] + suffix)
        if cluster.run_command("init").returncode != 0:
            continue
        result = cluster.run_command("status", "--wait", "10")
        if result.returncode != 0:
            faults.append(f"init accepts a damaged {part}, and status says: {result.stderr.splitlines()[-1]}")
    return "\n".join(faults) or None


if __name__ == "__main__":
    run_case(find_fault)
