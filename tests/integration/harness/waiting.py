import time
from collections.abc import Callable
from typing import TypeVar

# Generous, because a timeout only detects a hang: no test asserts a speed.
DEFAULT_TIMEOUT_S = 180

Result = TypeVar("Result")


def wait_until(get_result: Callable[[], Result | None], description: str, timeout_s: float = DEFAULT_TIMEOUT_S,
               period_s: float = 0.1) -> Result:
    """Returns the first true result of `get_result`, or fails the test after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s waiting until {description}"
        time.sleep(period_s)
    return result
