"""Prints the tables of linkgraph for a folder of wget's archives, and of files of deletes.

It shares no code with the product, and keeps no state: it walks each chain, and merges clusters
by union-find. It reads only the tidy pages that RandomWeb serves.
"""

import gzip
import json
import re
import sys
import zlib
from collections import defaultdict
from html.parser import HTMLParser
from pathlib import Path
from typing import Any
from urllib.parse import quote, urldefrag, urljoin, urlsplit

LONGEST_CHAIN = 20


def requested(base: str, link: str) -> str:
    return quote(urldefrag(urljoin(base, link)).url, safe="%/:")


class Page(HTMLParser):
    def __init__(self, url: str, html: str, robots: list[str]) -> None:
        super().__init__()
        self.url, self.robots = url, robots
        self.title, self.canonical, self.inside = "", "", ""
        self.words: list[str] = []
        self.links: dict[str, str] = {}
        self.feed(html)

    def handle_starttag(self, tag: str, attrs: list[tuple[str, Any]]) -> None:
        named = dict(attrs)
        self.inside = tag
        self.target = requested(self.url, named.get("href", ""))
        if tag == "link" and named["rel"] == "canonical":
            self.canonical = self.target
        elif tag == "meta" and named["name"] == "robots":
            self.robots.append(named["content"])
        elif tag == "a" and named.get("rel") == "nofollow":
            self.inside = ""

    def handle_endtag(self, tag: str) -> None:
        self.inside = ""

    def handle_data(self, data: str) -> None:
        self.words += data.split()
        if self.inside == "title":
            self.title = data
        elif self.inside == "a":
            self.links.setdefault(self.target, data)

    def says(self, rule: str) -> bool:
        for_all = ",".join(value for value in self.robots if ":" not in value)
        return bool({rule, "none"} & set(re.split("[, ]+", for_all)))


def read_crawl(folder: Path) -> dict[str, "Page | str | None"]:
    """Gives each URL its page, the target of its redirect, "" for another file, or None."""
    crawl: dict[str, Any] = {}
    for file in sorted(folder.iterdir()):
        if file.suffix == ".jsonl":
            for line in file.read_text().splitlines():
                crawl.pop(json.loads(line)["url"], None)
            continue
        with gzip.open(file) as archive:
            while archive.readline():
                lines = iter(archive.readline, b"\r\n")
                notes = dict(line.decode().strip().split(": ", 1) for line in lines)
                block = archive.read(int(notes["Content-Length"]) + 4)[:-4]
                if notes["WARC-Type"] == "response":
                    take(crawl, notes["WARC-Target-URI"].strip("<>"), block.decode())
    return crawl


def take(crawl: dict[str, Any], url: str, response: str) -> None:
    head, body = response.split("\r\n\r\n", 1)
    status = int(head.split()[1])
    headers = defaultdict(list)
    for line in head.split("\r\n")[1:]:
        name, value = line.split(": ", 1)
        headers[name.lower()].append(value)
    if status in (301, 302, 307, 308):
        target = requested(url, headers["location"][0])
        if target != url:
            crawl[url] = target
    elif status == 200:
        is_page = "html" in headers["content-type"][0]
        crawl[url] = Page(url, body, headers["x-robots-tag"]) if is_page else ""
    elif status in (404, 410):
        crawl[url] = None


def mix(z: int) -> int:
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    z = (z ^ z >> 27) * 0x94D049BB133111EB % 2**64
    return (z ^ z >> 31) >> 1


def bands(words: list[str]) -> list[tuple[int, ...]]:
    if len(words) < 10:
        return []
    shingles = {zlib.crc32(" ".join(words[i:i + 3]).encode()) for i in range(len(words) - 2)}
    least = [min(mix(shingle * 80 + i) for shingle in shingles) for i in range(80)]
    return [tuple(least[i:i + 10]) for i in range(0, 80, 10)]


def clusters(pages: dict[str, Page]) -> dict[str, str]:
    parent = {url: url for url in pages}

    def root(url: str) -> str:
        return url if parent[url] == url else root(parent[url])

    seen: dict[tuple[int, ...], str] = {}
    for url, page in pages.items():
        for band in bands(page.words):
            low, high = sorted([root(url), root(seen.setdefault(band, url))])
            parent[high] = low
    return {url: root(url) for url in pages}


def page_rank(votes: set[tuple[str, str]]) -> dict[str, int]:
    def rounded(rank: int) -> int:
        drop = rank.bit_length() - 7
        return (rank >> drop << drop) + (1 << drop - 1)

    ranks = {domain: rounded(150_000) for vote in votes for domain in vote}
    degrees = {domain: sum(source == domain for source, _ in votes) for domain in ranks}
    for _ in range(20):
        sums = dict.fromkeys(ranks, 0)
        for source, target in votes:
            sums[target] += ranks[source] // degrees[source]
        ranks = {domain: rounded(150_000 + total * 85 // 100) for domain, total in sums.items()}
    return ranks


def tables(crawl: dict[str, Any]) -> dict[str, Any]:
    pages = {url: page for url, page in crawl.items() if isinstance(page, Page)}
    seen = {"redirect cycle": 0, "long chain": 0, "canonical cycle": 0}

    def landing(url: str) -> "str | None":
        passed: list[str] = []
        while url in crawl:
            if url in passed or len(passed) == LONGEST_CHAIN:
                seen["redirect cycle" if url in passed else "long chain"] += 1
                return None
            if crawl[url] is None:
                return None
            if url in pages or crawl[url] == "":
                break
            passed.append(url)
            url = crawl[url]
        return url

    def original(start: str) -> str:
        url = start
        for _ in range(LONGEST_CHAIN):
            named = pages[url].canonical and landing(pages[url].canonical)
            if not named or named not in pages or named == url:
                return url
            url = named
        seen["canonical cycle"] += 1
        return start

    def end(url: str) -> Any:
        landed = landing(url)
        return original(landed) if landed and landed in pages else landed

    originals = {url: page for url, page in pages.items() if end(url) == url}
    indexed = {url: page for url, page in originals.items() if not page.says("noindex")}
    anchors = defaultdict(list)
    for url, page in originals.items():
        for target, anchor in page.links.items():
            if not page.says("nofollow") and end(target) not in (None, url):
                anchors[end(target), url].append(anchor)
    links = [{"target": target, "source": url, "anchor": texts[0]} for (target, url), texts in anchors.items()]
    seen["merged links"] = sum(len(texts) > 1 for texts in anchors.values())
    hosts = {(urlsplit(it["source"]).netloc, urlsplit(it["target"]).netloc) for it in links}
    ranks = page_rank({(source, target) for source, target in hosts if source != target})
    documents = [{"url": url, "title": pages[url].title, "cluster": cluster}
                 for url, cluster in clusters(indexed).items()]
    seen["duplicate"] = sum(row["url"] != row["cluster"] for row in documents)
    seen["noindex"] = len(originals) - len(indexed)
    return {
        "tables": {
            "documents": documents,
            "aliases": [{"url": url, "target": end(url)} for url in crawl if end(url) != url],
            "links": links,
            "ranks": [{"domain": domain, "rank": rank} for domain, rank in ranks.items()]},
        "seen": [name for name, count in seen.items() if count]}


if __name__ == "__main__":
    json.dump(tables(read_crawl(Path(sys.argv[1]))), sys.stdout)
