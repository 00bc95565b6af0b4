#!/usr/bin/env python3
"""On Amazon S3 a key is any text: `monday//b.jsonl` is legal, and so is an empty object `monday/late` beside
`monday/late/b.jsonl`. `submit` and a source leave such files out without a word. MinIO cannot hold these keys, so a
read-only stand-in serves them by the rules of ListObjectsV2. The control has the same files under plain keys."""
from xml.sax.saxutils import escape
import hashlib
import re
import urllib.parse
from common import attempt, broken, build, df, rows, verdict
from outside_contracts_lib import listen

A, B = b'{"id": "a"}\n', b'{"id": "b"}\n'
OBJECTS = {
    "plain/a.jsonl": A,
    "plain/late/": b"",
    "plain/late/b.jsonl": B,
    "slashes/a.jsonl": A,
    "slashes//b.jsonl": B,
    "marked/a.jsonl": A,
    "marked/late": b"",
    "marked/late/b.jsonl": B,
}


def bucket(request, _):
    url = urllib.parse.urlsplit(request.path)
    key, query = urllib.parse.unquote(url.path)[len("/crawls/"):], dict(urllib.parse.parse_qsl(url.query))
    if "list-type" in query:
        prefix, entries = query.get("prefix", ""), {}
        for name in sorted(it for it in OBJECTS if it.startswith(prefix) and it > query.get("start-after", "")):
            end = name.find("/", len(prefix)) + 1 if "delimiter" in query else 0
            entries[
                (
                    f"<CommonPrefixes><Prefix>{escape(name[:end])}</Prefix></CommonPrefixes>"
                    if end
                    else (
                        f'<Contents><Key>{escape(name)}</Key><Size>{len(OBJECTS[name])}</Size><ETag>"{hashlib.md5(OBJECTS[name]).hexdigest()}"</ETag>'  # noqa: E501
                        "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
                    )
                )
            ] = True
        return (
            200,
            {},
            f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries)}</ListBucketResult>".encode(),
        )
    if key not in OBJECTS:
        return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
    data = OBJECTS[key]
    headers = {"ETag": f'"{hashlib.md5(data).hexdigest()}"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
    if "Range" not in request.headers:
        return 200, headers, data
    first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
    part = data[first:last + 1]
    if not part:
        return 416, {}, b"<Error><Code>InvalidRange</Code></Error>"
    return 206, headers | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}, part


listen(9000, bucket)
build(
    "Items",
    """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)


def trial(command, prefix):
    """Returns the ids that were published, or None after a refusal."""
    store = f"{command}-{prefix}"
    df("init", store, "--pipeline", "Items", "--jar", "job.jar", "--partitions", "1")
    if command == "source":
        df("source", "add", store, "in", "--from", f"s3://crawls/{prefix}")
    if (
        attempt("source", "sync", store, "in")
        if command == "source"
        else attempt("submit", store, f"s3://crawls/{prefix}")
    ).returncode:
        return None
    df("run", store)
    return sorted(it["id"] for it in rows(store, "items"))


if (control := [trial(it, "plain") for it in ("submit", "source")]) != [["a", "b"]] * 2:
    broken("the control gave", control)
results = {
    f"{command} of {prefix}": trial(command, prefix)
    for command in ("submit", "source")
    for prefix in ("slashes", "marked")
}
verdict(
    any(it not in (None, ["a", "b"]) for it in results.values()),
    f"each prefix has the records a and b. These were published: {results}",
)
