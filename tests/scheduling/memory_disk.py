"""A tmpfs for the data of a run's clusters, so that their fsyncs do not queue for the one disk."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

PARENT_DIRECTORY = Path("/var/tmp")
NAME_PREFIX = "hexad-tests-"
COUNT_JOBS = Path(__file__).resolve().parents[2] / "scripts/count-jobs"
# Half of the 4,000 MiB that a worker may use.
MEBIBYTES_PER_JOB = 2000
MIN_MEBIBYTES = 16_000


def unmount_tmpfs(directory: Path):
    subprocess.run(["umount", "--lazy", directory], capture_output=True)
    with contextlib.suppress(OSError):
        directory.rmdir()


def unmount_abandoned_tmpfs():
    """Frees the memory of runs that were killed."""
    for directory in PARENT_DIRECTORY.glob(f"{NAME_PREFIX}*"):
        if not os.path.exists(f"/proc/{directory.name.removeprefix(NAME_PREFIX)}"):
            unmount_tmpfs(directory)


def supports_direct_io(directory: Path):
    """A tmpfs does from Linux 6.6 on."""
    try:
        os.close(os.open(directory, os.O_TMPFILE | os.O_WRONLY | os.O_DIRECT))
    except OSError:
        return False
    return True


def mount_tmpfs():
    """Returns the mount point, or None without enough memory, the privilege or O_DIRECT.

    It is not in /dev/shm, over which some cases mount a private tmpfs.
    """
    unmount_abandoned_tmpfs()
    size_mebibytes = int(subprocess.check_output([COUNT_JOBS, "1", str(2 * MEBIBYTES_PER_JOB)])) * MEBIBYTES_PER_JOB
    if size_mebibytes < MIN_MEBIBYTES:
        return None
    directory = PARENT_DIRECTORY / f"{NAME_PREFIX}{os.getpid()}"
    directory.mkdir(exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={size_mebibytes}m", "tmpfs", directory]
    if subprocess.run(command, capture_output=True).returncode == 0 and supports_direct_io(directory):
        return str(directory)
    unmount_tmpfs(directory)
    return None


def has_space_for_test(directory):
    """The other half is for the growth of the tests that are running."""
    usage = shutil.disk_usage(directory)
    return usage.used < usage.total / 2
