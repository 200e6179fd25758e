#!/usr/bin/python3
"""As unstarted_former_host_becomes_writer, but credentials.pem beside the cluster file is deleted after its copy."""
# xfail: known issue
import functools

from harness import run_case
from unstarted_former_host_becomes_writer import find_fault

if __name__ == "__main__":
    run_case(functools.partial(find_fault, deletes_credentials=True))
