#!/usr/bin/python3
"""cancel_lost_while_thread_is_busy.py with pg_cancel_backend, or through the proxy."""
import functools

from harness import run_case
from unread_requests import SETTINGS, check_cancellation

VARIANTS = [(False, False), (False, True), (True, False)]

run_case(functools.partial(check_cancellation, VARIANTS), settings=SETTINGS, proxy_count=1)
