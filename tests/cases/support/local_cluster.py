"""A cluster that `hexad local up` runs."""
import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import psycopg

from integration.harness.cluster_directory import ClusterDirectory, create_data_directory, get_etcd_flags

from .script import get_binary, print_log


def format_up_arguments(settings=(), **flags):
    """`flags` are those of `hexad local up`, and `settings` the values of its --set."""
    arguments = [part for name, value in flags.items() for part in ("--" + name.replace("_", "-"), str(value))]
    return arguments + [part for setting in settings for part in ("--set", setting)]


class LocalCluster(ClusterDirectory):
    """Lives in a temporary directory. As a context manager, it is started on entry, and deleted on exit.

    The variable DATA_DIRECTORY replaces /var/tmp, and LOG_DIRECTORY names a directory that receives the logs.
    """

    def __init__(self, up_arguments=(), binary=None):
        super().__init__(create_data_directory("hexad_case_"), binary or get_binary())
        self.up_arguments = list(up_arguments)
        self.dsn = None
        self.extra_processes = []
        self.mount_points = []
        self.cleanup = contextlib.ExitStack()

    def __enter__(self):
        try:
            self.bring_up()
        except BaseException:
            self.destroy_cluster()
            raise
        return self

    def __exit__(self, *_):
        self.destroy_cluster()

    def bring_up(self):
        etcd_flags = {} if "--etcd-members" in self.up_arguments else get_etcd_flags()
        self.run_command("local", "up", *self.up_arguments, *format_up_arguments(**etcd_flags))
        self.dsn = self.format_dsn()

    def destroy_cluster(self):
        with self.cleanup:
            for process in self.extra_processes:
                process.kill()
                process.wait()
            self.kill_local_cluster()
            if log_directory := os.environ.get("LOG_DIRECTORY"):
                self.copy_logs(Path(log_directory))
            for mount_point in self.mount_points:
                subprocess.run(["umount", "--lazy", mount_point], check=False)
            shutil.rmtree(self.directory, ignore_errors=True)

    def run_check(self, check_case, is_control):
        """Calls check_case(self, is_control), which starts the cluster itself, and then deletes the cluster."""
        try:
            check_case(self, is_control)
        finally:
            self.destroy_cluster()

    def run_local(self, *arguments, check=True):
        print_log("hexad local", *arguments)
        return self.run_command("local", *arguments, check=check)

    def open_connection(self, server=None, timeout=0, **options):
        """Returns an autocommit connection to the writer or to `server`. Retries for `timeout` seconds."""
        dsn, deadline = self.format_dsn("--server", server) if server else self.dsn, time.monotonic() + timeout
        while True:
            try:
                return psycopg.connect(dsn, autocommit=True, **options)
            except psycopg.OperationalError:
                if time.monotonic() >= deadline:
                    raise
                time.sleep(0.1)

    def try_statement(self, statement, *setup_statements, **connection_options):
        """Returns the first value, the command tag, or "ERROR SQLSTATE message" of `statement`."""
        try:
            with self.open_connection(**connection_options) as connection:
                for setup_statement in setup_statements:
                    connection.execute(setup_statement)
                cursor = connection.execute(statement)
                return cursor.fetchone()[0] if cursor.description else cursor.statusmessage
        except psycopg.Error as error:
            return f"ERROR {error.sqlstate} {' '.join(str(error).split())[:200]}"

    def list_copies(self, segment=0, **fields):
        """Returns the copies of `segment` in `hexad status --json` whose values equal `fields`."""
        segments = self.get_status().get("segments")
        copies = segments[segment]["copies"] if segments else []
        return [copy for copy in copies if all(copy[key] == value for key, value in fields.items())]

    def get_data_directory(self, node):
        return f"{self.directory}/{node}/data"

    def move_to_tmpfs(self, node, mount_options):
        """Moves the data directory of the stopped `node` to its own tmpfs. Needs root."""
        data_directory = self.get_data_directory(node)
        os.rename(data_directory, data_directory + ".old")
        os.mkdir(data_directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", mount_options, "tmpfs", data_directory], check=True)
        self.mount_points.append(data_directory)
        subprocess.run(["cp", "-a", data_directory + ".old/.", data_directory], check=True)
        shutil.rmtree(data_directory + ".old")

    def get_metrics(self, name):
        """Returns the value of each sample, by its name with any labels."""
        samples = (line.rsplit(" ", 1) for line in self.fetch_metrics(name).splitlines() if line[:1].isalpha())
        return {sample_name: float(value) for sample_name, value in samples}
