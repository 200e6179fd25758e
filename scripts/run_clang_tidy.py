"""Runs clang-tidy on every handwritten source file of a build, and exits with status 1 if it reports anything.

clang-tidy spends most of its time matching library headers, once for each translation unit. Sources with the same
compiler flags are therefore concatenated into batches. A source whose file-local names conflict with another's moves
to a separate batch, and a source with a finding is analyzed again alone, so findings refer to the real file.
A source that has passed is not analyzed again until it, a header that it includes, its flags or the checks change.
See journal/decisions/test_time.md.
"""

import argparse
import bisect
import collections
import concurrent.futures
import dataclasses
import functools
import hashlib
import itertools
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

MAX_BATCH_SOURCE_COUNT = 16
ERROR_LOCATION = re.compile(r"^(\S+):(\d+):\d+: (?:fatal )?error: ", re.MULTILINE)
# clang-tidy requires at least one check. With this inexpensive one, a run costs little more than parsing.
PARSE_ONLY_OPTION = "--checks=-*,modernize-use-override"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hexad" / "clang-tidy"


@dataclasses.dataclass(frozen=True)
class Batch:
    build_directory: Path
    compiler_flags: tuple[str, ...]
    sources: list[Path]

    def select_sources(self, sources: list[Path]) -> "Batch":
        return dataclasses.replace(self, sources=sources)


@dataclasses.dataclass(frozen=True)
class Result:
    has_passed: bool
    output: str
    failed_sources: list[Path]  # Empty if an error is in a header or has no location.


@functools.cache
def hash_file(path: str) -> bytes:
    return hashlib.sha256(Path(path).read_bytes()).digest()


def load_dependencies(build_directory: Path) -> dict[str, list[str]]:
    """Returns, by the path of each object file, the paths of the files that the compiler read for it."""
    output = subprocess.check_output(["ninja", "-C", build_directory, "-t", "deps"], text=True)
    blocks = [block.splitlines() for block in output.split("\n\n") if block.strip()]
    return {lines[0].split(":")[0]: [os.path.join(build_directory, line.strip()) for line in lines[1:]]
            for lines in blocks}


def load_unchecked_sources(build_directory: Path) -> dict[Path, tuple[tuple[str, ...], Path]]:
    """Returns the compiler flags and the cache entry of each handwritten source whose cache entry does not exist."""
    dependencies = load_dependencies(build_directory)
    version = subprocess.check_output(["clang-tidy-19", "--version"])
    sources = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        source = Path(entry["file"])
        if source.is_relative_to(build_directory):
            continue
        arguments = shlex.split(entry["command"])
        output_index = arguments.index("-o")
        flags = tuple(arguments[1:output_index])
        digest = hashlib.sha256(version + " ".join(flags).replace(str(Path.cwd()), "").encode())
        for path in [".clang-tidy", str(source), *dependencies[arguments[output_index + 1]]]:
            digest.update(hash_file(path))
        if not (cache_entry := CACHE_DIRECTORY / digest.hexdigest()).exists():
            sources[source] = (flags, cache_entry)
    return sources


def create_batches(build_directory: Path, flags_by_source: dict[Path, tuple[str, ...]]) -> list[Batch]:
    """Returns the largest batch first."""
    sources_by_flags = collections.defaultdict(list)
    for source, flags in flags_by_source.items():
        sources_by_flags[flags].append(source)
    batches = [
        Batch(build_directory, flags, sources[start:start + MAX_BATCH_SOURCE_COUNT])
        for flags, sources in sources_by_flags.items()
        for start in range(0, len(sources), MAX_BATCH_SOURCE_COUNT)
    ]
    return sorted(batches, key=lambda batch: len(batch.sources), reverse=True)


def run_clang_tidy(batch: Batch, *options: str) -> Result:
    # Some checks apply only to the main file, so the sources are concatenated instead of included.
    texts = [source.read_text() + "\n" for source in batch.sources]
    last_line_numbers = list(itertools.accumulate(text.count("\n") for text in texts))
    with tempfile.NamedTemporaryFile("w", suffix=".cc", dir=batch.build_directory) as batch_file:
        batch_file.write("".join(texts))
        batch_file.flush()
        main_file = batch_file.name if len(texts) > 1 else str(batch.sources[0])
        process = subprocess.run(
            ["clang-tidy-19", "--quiet", "--config-file=.clang-tidy", *options, main_file, "--",
             *batch.compiler_flags, "-ferror-limit=0"],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    locations = ERROR_LOCATION.findall(process.stdout)
    failed_sources = set()
    if all(path == main_file for path, _ in locations):
        failed_sources = {batch.sources[bisect.bisect_left(last_line_numbers, int(line))] for _, line in locations}
    return Result(process.returncode == 0, process.stdout, sorted(failed_sources))


def separate_conflicts(batch: Batch) -> list[Batch]:
    """Partitions `batch` into batches that compile or that have one source."""
    if len(batch.sources) == 1 or (result := run_clang_tidy(batch, PARSE_ONLY_OPTION)).has_passed:
        return [batch]
    moved_sources = result.failed_sources
    if len(moved_sources) in (0, len(batch.sources)):
        moved_sources = batch.sources[len(batch.sources) // 2:]
    kept_sources = [source for source in batch.sources if source not in moved_sources]
    return [part for sources in (kept_sources, moved_sources)
            for part in separate_conflicts(batch.select_sources(sources))]


def collect_findings(batch: Batch) -> list[str]:
    """Returns the output of each failed clang-tidy run."""
    result = run_clang_tidy(batch)
    if result.has_passed:
        return []
    if len(batch.sources) == 1 or not result.failed_sources:
        return [result.output]
    return [output for source in result.failed_sources for output in collect_findings(batch.select_sources([source]))]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    sources = load_unchecked_sources(build_directory)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    findings = []
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        flags_by_source = {source: flags for source, (flags, _) in sources.items()}
        partitions = executor.map(separate_conflicts, create_batches(build_directory, flags_by_source))
        batches = list(itertools.chain.from_iterable(partitions))
        for batch, batch_findings in zip(batches, executor.map(collect_findings, batches)):
            findings += batch_findings
            if not batch_findings:
                for source in batch.sources:
                    sources[source][1].touch()
    print(*findings, f"clang-tidy: {len(sources)} sources in {len(batches)} batches, {len(findings)} failed", sep="\n")
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
