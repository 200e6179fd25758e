"""Runs clang-tidy on every handwritten source file of a build, and exits with status 1 if it reports anything.

clang-tidy spends most of its time matching library headers, once for each translation unit. Sources with the same
compiler flags are therefore concatenated into batches. A source whose file-local names conflict with another's moves
to a separate batch, and a source with a finding is analyzed again alone, so findings refer to the real file.
See journal/test_time.md.
"""

import argparse
import bisect
import collections
import concurrent.futures
import dataclasses
import itertools
import json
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


def load_batches(build_directory: Path) -> list[Batch]:
    """Returns the sources of compile_commands.json, other than generated ones, with the largest batch first."""
    sources_by_flags = collections.defaultdict(list)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        source = Path(entry["file"])
        if not source.is_relative_to(build_directory):
            arguments = shlex.split(entry["command"])
            sources_by_flags[tuple(arguments[1:arguments.index("-o")])].append(source)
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
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        partitions = executor.map(separate_conflicts, load_batches(arguments.build_directory.resolve()))
        batches = list(itertools.chain.from_iterable(partitions))
        findings = list(itertools.chain.from_iterable(executor.map(collect_findings, batches)))
    source_count = sum(len(batch.sources) for batch in batches)
    print(*findings, f"clang-tidy: {source_count} sources in {len(batches)} batches, {len(findings)} failed", sep="\n")
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
