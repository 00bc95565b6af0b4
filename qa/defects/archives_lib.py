"""The records of web archives."""
import base64
import hashlib
import uuid
from datetime import datetime, timedelta


def date(seconds):
    return (datetime(2026, 1, 1) + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")


def digest(body):
    return "sha1:" + base64.b32encode(hashlib.sha1(body.encode()).digest()).decode()


def warc(kind, url, seconds, block, **more):
    headers = {
        "WARC-Type": kind,
        "WARC-Record-ID": f"<urn:uuid:{uuid.uuid4()}>",
        "WARC-Date": date(seconds),
        "WARC-Target-URI": url,
        "Content-Type": "application/http; msgtype=response",
        **{name.replace("_", "-"): value for name, value in more.items()},
        "Content-Length": len(block),
    }
    return (
        ("WARC/1.0\r\n" + "".join(f"{k}: {v}\r\n" for k, v in headers.items()) + "\r\n").encode() + block + b"\r\n\r\n"
    )


def head(status, length, extra="", media="text/html"):
    return f"HTTP/1.1 {status} X\r\nContent-Type: {media}\r\nContent-Length: {length}\r\n{extra}\r\n".encode()


def fetch(url, seconds, html, status=200, extra="", media="text/html"):
    body = html.encode()
    return warc(
        "response", url, seconds, head(status, len(body), extra, media) + body, WARC_Payload_Digest=digest(html)
    )


def revisit(url, seconds, html, status=200):
    return warc(
        "revisit",
        url,
        seconds,
        head(status, len(html.encode())),
        WARC_Payload_Digest=digest(html),
        WARC_Profile="http://netpreserve.org/warc/1.0/revisit/identical-payload-digest",
    )


def archive(path, day, fetches):
    """`fetches` has a status and a page for each URL."""
    with open(path, "wb") as out:
        out.writelines(fetch(url, 86400 * day, html, status) for url, (status, html) in fetches.items())
    return path
