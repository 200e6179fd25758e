#!/usr/bin/python3
"""The `hexad local up` command that `hexad local dsn --proxy` suggests does not quote the cluster directory.

Usage: proxy_hint_does_not_quote_directory.py BINARY [control]
The control uses a directory name without a space.
"""
import re
import shlex

from harness import Cluster, Fault, check_setup, run_case


def check_case(cluster: Cluster, is_control: bool) -> None:
    if not is_control:
        cluster.directory = cluster.directory.rename(f"{cluster.directory} copy")
    cluster.start()
    output = cluster.run_command("local", "dsn", "--proxy", check=False).stderr
    match = re.search(r"`(hexad local up .*)`", output)
    check_setup(match, f"no command in output={output!r}")
    if str(cluster.directory) not in shlex.split(match[1]):
        raise Fault(f"a shell splits the directory in {match[0]}")


run_case(check_case)
