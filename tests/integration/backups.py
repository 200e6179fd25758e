"""What the backup tests share."""

import json
from datetime import datetime, timezone

from harness import run_hexad, wait_until

# A restored cluster takes its segment size from the backup.
RESTORED_FLAGS = {"segment_size": False, "nodes_per_site": 2, "replicas": 0, "proxies": 0}


def get_time():
    return datetime.now(timezone.utc)


def get_backup_status(cluster):
    return json.loads(cluster.run_command("backup", "status", "--json").stdout)


def wait_for_backup(cluster):
    """Waits until the time of the call can be restored, and returns the backup's status."""
    start_time = get_time()

    def get_current_status():
        status = get_backup_status(cluster)
        return status if status["latest_time"] and datetime.fromisoformat(status["latest_time"]) > start_time else None

    return wait_until(get_current_status, "the backup is current")


def get_restore_flags(source, url, **flags):
    return RESTORED_FLAGS | {"restore_from": url, "backup_key": source.directory / "admin/backup_key"} | flags


def get_restore_error(directory, url, key_file, *arguments):
    result = run_hexad("local", "up", "--dir", directory, "--nodes-per-site", 2, "--replicas", 0,
                       "--restore-from", url, "--backup-key", key_file, *arguments, check=False)
    assert result.returncode != 0
    return result.stderr
