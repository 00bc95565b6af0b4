#!/usr/bin/env python3
"""A job whose check takes only https URLs is deployed, and cancelled before it is ever live. A web archive that is
accepted in between loses its http pages for good, and its deletes of http pages without a word."""
from common import broken, df, rows, told, verdict
from archives_lib import archive
from sources_lib import copier

LIVE = copier("String url, String html", key='"url"')
STRICT = copier(
    "String url, String html",
    key='"url"',
    jar="strict.jar",
    more=""".checkingKeys(
    key -> key.get(0).toString().startsWith("https:") ? Optional.empty() : Optional.of("not https"))""",
)
CHANGED, GONE, NEW = (f"http://a.example/{name}" for name in ("changed", "gone", "new"))
OTHER = "https://a.example/"


def is_right(store, deploys):
    df("init", store, *LIVE)
    df("submit", store, archive("1.warc", 1, {CHANGED: (200, "old"), GONE: (200, "old")}))
    df("run", store)
    if deploys:
        df("deploy", store, *STRICT)
    archive("2.warc", 2, {CHANGED: (200, "new"), GONE: (410, ""), NEW: (200, "new"), OTHER: (200, "new")})
    refused = told("submit", store, "2.warc")[0]
    if deploys:
        df("cancel", store, "--deployment")
    if refused:
        df("submit", store, "2.warc")
    print(told("run", store))
    pages = {row["url"]: row["html"] for row in rows(store, "out")}
    print(store, pages)
    return pages == {CHANGED: "new", NEW: "new", OTHER: "new"}


if not is_right("control", False):
    broken("the control")
verdict(not is_right("store", True), "a job that was never live must not decide which accepted pages the live job gets")
