#!/usr/bin/python3
"""`hexad member replace` commands for two of three running members start together, from two copies of admin/.

Expected: etcd has a majority once the replaced members have started empty. The control runs the commands in turn.
"""
import shutil
import subprocess

from harness import run_case, wait_until

MAX_ATTEMPT_COUNT = 10
MEMBER_NAMES = ["etcd-a1", "etcd-b1"]


def run_replacements(cluster, is_concurrent):
    """Returns the exit status of each member's command, which runs in its own copy of the cluster directory."""
    directories = {name: cluster.get_directory(f"admin_copy_{name}") for name in MEMBER_NAMES}
    for directory in directories.values():
        shutil.copytree(cluster.admin_directory, directory, dirs_exist_ok=True)
    commands = {}
    try:
        for name, directory in directories.items():
            commands[name] = subprocess.Popen([cluster.binary, "member", "replace", name, "--dir", directory])
            if not is_concurrent:
                commands[name].wait(120)
        return {name: command.wait(120) for name, command in commands.items()}
    finally:
        for command in commands.values():
            command.kill()


def has_working_etcd(cluster):
    return cluster.has_etcd_majority() and cluster.run_command("user", "list").returncode == 0


def find_fault(cluster, is_control):
    cluster.create_cluster()
    for attempt_number in range(1, (1 if is_control else MAX_ATTEMPT_COUNT) + 1):
        exit_statuses = run_replacements(cluster, is_concurrent=not is_control)
        print(f"Attempt {attempt_number}: exit statuses {exit_statuses}", flush=True)
        replaced_names = [name for name in MEMBER_NAMES if exit_statuses[name] == 0]
        cluster.kill_processes(*replaced_names)
        for name in replaced_names:
            shutil.rmtree(cluster.get_directory(name))
        cluster.deploy_processes(*replaced_names)

        def restart_members_and_check_etcd():
            # A failed command may have removed its member too, which then exits. Its unit would restart it.
            for name in MEMBER_NAMES:
                if not cluster.is_running(name):
                    cluster.start_process(name)
            return not cluster.get_status()["unhealthy_etcd_members"] and has_working_etcd(cluster)

        if not wait_until(restart_members_and_check_etcd, 30) and not has_working_etcd(cluster):
            return f"etcd has no majority 30 s after attempt {attempt_number}:\n{cluster.check_command('status')}"
        cluster.check_command("status", "--wait", "90")
    return None


if __name__ == "__main__":
    run_case(find_fault)
