#!/usr/bin/python3
"""slow_link_blocks_large_commit with 10 Mbit/s for each of the eight remote nodes, and commits of 16 MB. Needs root."""
import os
import runpy

os.environ.update(RATE_MBIT="80", ROW_COUNT="16000")
runpy.run_module("slow_link_blocks_large_commit")
