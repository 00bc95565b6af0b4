#!/usr/bin/env python3
"""A crawl in a browser fetches a page, whose script then asks the same URL for JSON. That answer says nothing of the
page, but it deletes it. The control's script asks another URL."""
import common  # noqa: F401
from ordinary_files_lib import compare, fetch, job

PAGE = fetch(
    "http://shop.test/items",
    "2026-01-31T09:30:00.100Z",
    "<html>Items</html>",
    asked="Accept: text/html\r\n",
    answered="Vary: Accept\r\n",
)


def data(url):
    return fetch(
        url,
        "2026-01-31T09:30:00.400Z",
        "[1, 2]",
        "application/json",
        "Accept: application/json\r\n",
        "Vary: Accept\r\n",
    )


compare(
    job("String url, String html", "url"),
    "crawl.warc",
    clean=PAGE + data("http://shop.test/items.json"),
    real=PAGE + data("http://shop.test/items"),
    cause=r"shop\.test/items",
    count=1,
)
