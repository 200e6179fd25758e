"""Shared code: a cluster with about 200 MB in one segment, and a node that is slowed down with signals."""
import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterator

from link_faults import LinkFaultCluster

ROW_COUNT = 200_000
# Well below silence_timeout and the controller's poll timeout.
PAUSE_SECONDS = 0.2
RUN_SECONDS = 0.001


class SlowNodeCluster(LinkFaultCluster):
    def __init__(self, nodes_per_site: int) -> None:
        super().__init__(nodes_per_site, segment_count=1, replica_count=0)

    def load_rows(self) -> None:
        self.create_rows(10)
        with self.open_connection() as connection:
            for first_id in range(1, ROW_COUNT, 10_000):
                with connection.cursor().copy("COPY items FROM STDIN") as copy:
                    copy.write("".join(f"{-first_id - index}\t{os.urandom(500).hex()}\n" for index in range(10_000)))

    def list_site_nodes(self, site: str, **fields: object) -> list[str]:
        return sorted(copy["node"] for copy in self.list_copies(**fields) if copy["node"].startswith(f"storage-{site}"))

    @contextlib.contextmanager
    def throttle_node(self, node: str) -> Iterator[None]:
        with open(f"{self.directory}/{node}/pid") as file:
            pid = int(file.read().split()[0])
        is_finished = threading.Event()

        def send_signals() -> None:
            while not is_finished.is_set():
                os.kill(pid, signal.SIGSTOP)
                time.sleep(PAUSE_SECONDS)
                os.kill(pid, signal.SIGCONT)
                time.sleep(RUN_SECONDS)

        thread = threading.Thread(target=send_signals)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
