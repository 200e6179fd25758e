"""Lists the faults that overlap at random, as far as this machine permits them."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from . import clock_faults, disk_faults, network_faults, process_faults, proxy_faults
from .episode import Fault


def is_command_permitted(*command: str) -> bool:
    return shutil.which(command[0]) is not None and subprocess.run(command, capture_output=True).returncode == 0


def are_namespaces_permitted() -> bool:
    return is_command_permitted(
        "unshare",
        "--net",
        "--mount",
        "sh",
        "-c",
        "ip link add type bridge && ip link add type veth && nft add table ip t",
    )


def select_proxy_faults(has_namespaces: bool) -> list[Fault]:
    """Lists each several times, so that most episodes have one."""
    faults: list[Fault] = [proxy_faults.kill_proxies, proxy_faults.pause_proxies]
    return (faults + [proxy_faults.cut_off_proxy] * has_namespaces) * 3


def select_faults(binary: Path, has_namespaces: bool) -> tuple[list[Fault], list[str]]:
    """Returns the faults that this machine permits, and a message for each group that it does not."""
    faults: list[Fault] = [
        process_faults.kill_writer,
        process_faults.pause_writer,
        process_faults.interrupt_servers,
        process_faults.interrupt_storage,
        process_faults.interrupt_controllers,
        process_faults.interrupt_etcd,
        process_faults.interrupt_site,
        process_faults.kill_everything,
        process_faults.restart_cleanly,
        process_faults.switch_over,
        process_faults.drain_node,
        process_faults.replace_copies,
        disk_faults.wipe_node,
        disk_faults.wipe_site_and_node,
        disk_faults.roll_back_disks,
        disk_faults.start_on_empty_directories,
        disk_faults.swap_directories,
        disk_faults.corrupt_disk,
    ]
    is_sanitized = b"san.so" in subprocess.check_output(["ldd", binary])
    optional_groups: list[tuple[list[Fault], bool, str]] = [
        (
            [
                network_faults.partition_site,
                network_faults.partition_one_way,
                network_faults.partition_writer,
                network_faults.lose_packets,
            ],
            has_namespaces,
            "network namespaces or nftables are not permitted",
        ),
        (
            [disk_faults.fill_disk],
            is_command_permitted("unshare", "--mount", "mount", "-t", "tmpfs", "tmpfs", tempfile.gettempdir()),
            "mounting a tmpfs is not permitted",
        ),
        (
            [clock_faults.jump_clock, clock_faults.suspend_writer],
            clock_faults.find_libfaketime() is not None and not is_sanitized,
            "libfaketime is missing, or the binary has a sanitizer that intercepts the same functions",
        ),
        (
            [disk_faults.fail_io],
            shutil.which("cc") is not None and not is_sanitized,
            "there is no C compiler, or the binary has a sanitizer that intercepts the same functions",
        ),
    ]
    skip_messages = []
    for group, is_permitted, reason in optional_groups:
        if is_permitted:
            faults += group
        else:
            skip_messages.append(f"{', '.join(fault.__name__ for fault in group)}: {reason}")
    return faults, skip_messages
