#!/usr/bin/env python3
"""A crawler writes WARC-Date with Python's isoformat(), which has no Z. Such a date counts as missing, without a
word, so January's page replaces March's. The control has the Z."""
import common  # noqa: F401
from ordinary_files_lib import compare, fetch, job

NEW = fetch("http://news.test/a", "2026-03-01T10:00:00Z", "<html>March</html>")


def old(date):
    return fetch("http://news.test/a", date, "<html>January</html>")


compare(
    job("String url, String html", "url"),
    "crawl.warc",
    clean=NEW + old("2026-01-05T10:00:00Z"),
    real=NEW + old("2026-01-05T10:00:00.123456"),
    cause=r"\bdate",
    count=1,
)
