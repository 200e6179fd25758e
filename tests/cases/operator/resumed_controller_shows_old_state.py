#!/usr/bin/python3
"""The page of a controller that was paused while writes became impossible must not be green, nor be so meanwhile."""
import json
import re
import signal
import socket
import time

from harness import run_case, wait_until
from status_page import open_status_page

CONTROLLER = "controller-a1"


def find_fault(cluster, is_control):
    cluster.create_cluster()
    controller = cluster.processes[CONTROLLER]
    address = re.search(r'status_host = "(.*)"', cluster.tables[CONTROLLER])[1], 7422
    with open_status_page(cluster, CONTROLLER) as read_page:
        if not wait_until(lambda: read_page()["style"] == "good", 60):
            raise RuntimeError(f"expected a green page: {read_page()}")
        controller.send_signal(signal.SIGSTOP)
        cluster.kill_processes(*cluster.list_names("storage-b"), *cluster.list_names("storage-c"))
        if not wait_until(lambda: read_page()["style"] != "good", 30):
            return "the page stays green while its controller is paused"
        time.sleep(2)
        # This request is the first thing that the resumed controller handles.
        with socket.create_connection(address) as connection:
            connection.sendall(b"GET /status.json HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            controller.send_signal(signal.SIGCONT)
            status = json.loads(connection.makefile("rb").read().partition(b"\r\n\r\n")[2])
        if not status["write_refusal"]:
            return f"the first reply after the pause has no write_refusal, and {status['min_live_copies']} live copies"
        deadline = time.monotonic() + 60
        while (page := read_page())["style"] not in ("good", "bad") and time.monotonic() < deadline:
            time.sleep(0.02)
    return None if page["style"] == "bad" else f"writes are refused, and the page shows {page}"


if __name__ == "__main__":
    run_case(find_fault)
