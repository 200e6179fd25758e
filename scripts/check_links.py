"""Exits with status 1 if a document has a broken link, a file names a missing document, or the journal's index
omits an entry.

Usage: check_links.py ROOT_DIRECTORY FILE...
"""

import collections
import functools
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

DOCUMENT_PATH_PATTERN = re.compile(r"(?<![\w/.])(?:docs|journal)/[\w/]+\.md")


@functools.cache
def parse_document(path: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(path.read_text())


def list_anchors(path: Path) -> Iterator[str]:
    """Yields the fragment that GitHub generates for each heading."""
    tokens = parse_document(path)
    counts: collections.Counter[str] = collections.Counter()
    for token, next_token in zip(tokens, tokens[1:]):
        if token.type == "heading_open":
            text = "".join(child.content for child in next_token.children or [])
            anchor = re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")
            yield f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor
            counts[anchor] += 1


def list_links(path: Path) -> Iterator[tuple[Path, str]]:
    """Yields the target and the fragment of each link and image that refers to a local file."""
    for token in parse_document(path):
        for child in token.children or []:
            if child.type in ("link_open", "image"):
                url = urlsplit(str(child.attrGet("href") or child.attrGet("src") or ""))
                if not url.scheme:
                    yield (path.parent / unquote(url.path)).resolve() if url.path else path, unquote(url.fragment)


def find_errors(root_directory: Path, paths: list[Path]) -> Iterator[str]:
    index_path = root_directory / "journal/README.md"
    indexed_paths = {index_path, *(target for target, _ in list_links(index_path))}
    for path in paths:
        if path.suffix != ".md":
            for name in DOCUMENT_PATH_PATTERN.findall(path.read_text(errors="replace")):
                if not (root_directory / name).exists():
                    yield f"{path}: {name} does not exist"
            continue
        if path.is_relative_to(index_path.parent) and path not in indexed_paths:
            yield f"{path}: {index_path} has no link to this entry"
        for target, fragment in list_links(path):
            if not target.exists():
                yield f"{path}: the link target {target} does not exist"
            elif fragment and target.suffix == ".md" and fragment not in list_anchors(target):
                yield f"{path}: {target} has no heading with the anchor #{fragment}"


def main() -> int:
    root_directory, *paths = [Path(argument).resolve() for argument in sys.argv[1:]]
    errors = list(find_errors(root_directory, paths))
    print(*errors, f"{len(paths)} files, {len(errors)} broken links", sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
