"""The README's `hexad bench --dsn "$(hexad local dsn)"` shows the administrator's password to every local user."""
# xfail: known issue
import os
import subprocess
import time

from cases.operator.harness import run_case
from cases.support.script import check_setup, print_log


def find_fault(cluster, is_control):
    check_setup(os.geteuid() == 0, "expected to run as root")
    cluster.create_cluster()
    with open(os.path.join(cluster.admin_directory, "admin/password")) as file:
        password = file.read().strip()
    dsn, environment = cluster.format_dsn(), dict(os.environ)
    if is_control:
        dsn, environment["PGPASSWORD"] = dsn.replace(f"password={password}", ""), password
    command = [cluster.binary, "bench", "--dsn", dsn, "--duration", "3", "--accounts", "100", "--connections", "2",
               "--rate", "100"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as bench:
        time.sleep(2)
        arguments = subprocess.run(["ps", "-ww", "-o", "args=", "-p", str(bench.pid)], user="nobody",
                                   capture_output=True, text=True, check=True).stdout
    check_setup(bench.returncode == 0, f"expected the benchmark to pass, got exit status {bench.returncode}")
    print_log(arguments.replace(password, "<admin/password>"))
    if password in arguments:
        return "expected no password in the output of ps for another user, got that of admin/password"


run_case(find_fault)
