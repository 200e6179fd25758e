#!/usr/bin/python3
"""pg_cancel_backend has no effect on a proxied request that a busy thread has yet to read."""
import functools

from harness import run_case
from unread_requests import SETTINGS, check_cancellation

VARIANTS = [(True, True)]

run_case(functools.partial(check_cancellation, VARIANTS), settings=SETTINGS, proxy_count=1)
