#!/usr/bin/python3
"""The volume library cannot be linked into a shared object, because it is not position-independent.

Usage: shared_object_does_not_link.py BINARY. The static libraries are taken from the binary's build directory.
"""
import subprocess
import sys
import tempfile
from pathlib import Path

libraries = [Path(sys.argv[1]).parent / f"src/{layer}/libhexad_{layer}.a" for layer in ("runtime", "volume")]
with tempfile.TemporaryDirectory() as directory:
    command = ["g++", "-shared", "-o", f"{directory}/host.so", "-Wl,--whole-archive", *libraries,
               "-Wl,--no-whole-archive"]
    result = subprocess.run(command, text=True, capture_output=True)
print(result.stderr[:1000] or "OK")
sys.exit(0 if result.returncode == 0 else 1 if "-fPIC" in result.stderr else 2)
