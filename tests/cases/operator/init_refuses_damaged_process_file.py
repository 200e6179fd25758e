#!/usr/bin/python3
"""`hexad init` fails instead of regenerating a controller's invalid process.toml. It starts no process.

The control damages a server's process.toml instead.
"""
import pathlib

from harness import SITES, check_result, run_case


def find_fault(cluster, is_control):
    for kind in ("server", "controller", "etcd"):
        for site in SITES:
            cluster.define_process(f"{kind}-{site}1")
    for site in SITES:
        for index in (1, 2):
            cluster.define_process(f"storage-{site}{index}")
    check_result(cluster.write_cluster_file())
    process_file = pathlib.Path(cluster.admin_directory, "server-b1" if is_control else "controller-b1", "process.toml")
    expected_text = process_file.read_text()
    faults = []
    for damaged_text in (expected_text + '\nlog_levl = "debug"\n', expected_text[:len(expected_text) // 2] + "["):
        process_file.write_text(damaged_text)
        for command in (("certificates", "renew"), ("init",)):
            result = cluster.run_command(*command)
            if result.returncode != 0:
                faults.append(f"{' '.join(command)}: {result.stderr[:160].strip()}")
        if process_file.read_text() != expected_text:
            faults.append(f"{process_file} was not regenerated")
    return "\n".join(faults) or None


if __name__ == "__main__":
    run_case(find_fault)
