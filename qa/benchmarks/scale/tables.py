"""Reads a trial's results, and prints tables in Markdown, for the scripts beside this one."""

import gzip
import json
import lzma
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def text_of(file: Path) -> str:
    content = file.read_bytes()
    if file.suffix == ".gz":
        content = gzip.decompress(content)
    elif file.suffix == ".xz":
        content = lzma.decompress(content)
    return content.decode()


def lines(file: Path) -> list[Record]:
    """Returns the object at the end of each whole line."""
    return [json.loads(line[line.index("{"):]) for line in text_of(file).splitlines() if line.endswith("}")]


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(len(ordered) * share))]


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_heads(*heads: str) -> None:
    print()
    print_row(*heads)
    print_row(*["---"] * len(heads))
