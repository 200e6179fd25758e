#!/usr/bin/python3
"""As resumed_verification_loses_damage_report, but the repaired node also restarts before the resumption."""
# xfail: known issue
import functools

from harness import run_case
from resumed_verification_loses_damage_report import find_fault

if __name__ == "__main__":
    run_case(functools.partial(find_fault, restarts_node=True))
