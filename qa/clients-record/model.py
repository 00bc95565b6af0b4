"""What the tables of Crawl.java must hold, computed from scratch from the lines as they were sent."""
import hashlib
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

FAR = 6
TABLES = ("texts", "links", "terms", "ranks", "hops")
Row = tuple[Any, ...]
Line = tuple[str, int | None, str | None, int]


class Record(NamedTuple):
    """A key's winning line. `content` is its page without the noise, or None for a delete.
    `redacted_in` is the place in the log of the key's last exact line that won or met a record, or 0.
    `tokens` are those of the lines that have won since the key's last delete, and that no rollback has undone."""
    at: int
    content: str | None
    redacted_in: int
    tokens: tuple[int, ...] = ()
    is_quarantined: bool = False


Input = dict[str, Record]


def digest(rows: Iterable[Row]) -> int:
    """A sum, so that the digest of some changes is the difference of two tables' digests."""
    return sum(int.from_bytes(hashlib.blake2b(json.dumps(row).encode(), digest_size=8).digest()) for row in rows)


def losing(records: Input, lines: list[Line]) -> list[Line]:
    """Returns the lines of the keys that have a record which none of these lines would replace."""
    winners = {url for url, at, _, _ in lines
               if url not in records or records[url].content is None or at is None or at >= records[url].at}
    return [line for line in lines if line[0] not in winners]


def apply(records: Input, lines: list[Line], redacted_in: int) -> None:
    for url, *_ in losing(records, lines) if redacted_in else []:
        records[url] = records[url]._replace(redacted_in=redacted_in)
    for url, at, content, token in lines:
        before = records.get(url, Record(0, None, 0))
        at = before.at if at is None else at
        if at >= before.at:
            tokens = () if content is None else (*before.tokens, token)
            records[url] = Record(at, content, redacted_in or before.redacted_in, tokens)


def live(records: Input) -> dict[str, str]:
    """No version has a poison record, since the run that meets one quarantines it."""
    return {url: it.content for url, it in records.items()
            if it.content is not None and "poison" not in it.content and not it.is_quarantined}


def site_of(url: str) -> str:
    return url.split("/")[0]


def tables(records: Input, top: int, prefix: str) -> dict[str, list[Row]]:
    words, links = {}, {}
    for url, content in live(records).items():
        text, targets = content.split("|")
        words[url], links[url] = [prefix + word for word in text.split()], targets.split()

    terms = Counter((site_of(url), word) for url, own in words.items() for word in own)
    cited = defaultdict(list)
    for url, inlinks in Counter(target for own in links.values() for target in own).items():
        cited[site_of(url)].append((-inlinks, url))

    hops = {url: 0 for url in links if url.endswith("00")}
    frontier = set(hops)
    for distance in range(1, FAR):
        frontier = {to for url in frontier for to in links[url] if to in links and to not in hops}
        hops.update(dict.fromkeys(frontier, distance))

    return {
        "texts": [(url, " ".join(own)) for url, own in words.items()],
        "links": [(target, url) for url, own in links.items() for target in own],
        "terms": [(*key, count) for key, count in terms.items()],
        "ranks": [(site, rank, url, -negated) for site, pages in cited.items()
                  for rank, (negated, url) in enumerate(sorted(pages)[:top], 1)],
        "hops": list(hops.items()),
    }
