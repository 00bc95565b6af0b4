"""Servers, requests and web archives for the scripts about sending data."""
import atexit
import base64
import contextlib
import hashlib
import http.client
import json
import os
import subprocess
import threading
import time
import uuid
from datetime import datetime, timedelta

from common import SCRIPT, broken

OPTIONS = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["DELTAFORGE_JAVA_OPTS"] = OPTIONS


def ask(port, method, path, body=None, headers=None, timeout=120):
    """Returns the status, and the answer as JSON or else as bytes. A generator as `body` is sent in chunks."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        answer = connection.getresponse()
        data = answer.read()
        is_json = answer.getheader("Content-Type", "").split(";")[0] in ("application/json", "application/problem+json")
        return answer.status, json.loads(data) if is_json else data
    finally:
        connection.close()


def ok(port, method, path, body=None, headers=None):
    status, answer = ask(port, method, path, body, headers)
    if status != 200:
        broken(method, path, status, answer)
    return answer


def start(command, store, port, *args, options="", wait=True):
    process = subprocess.Popen(
        [SCRIPT, command, store, "--port", str(port), *args],
        stdout=open(f"{command}-{port}.log", "a"),
        stderr=subprocess.STDOUT,
        env=dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{OPTIONS} {options}"),
    )
    atexit.register(process.kill)
    for _ in range(600 if wait else 0):
        try:
            ask(port, "GET", "/healthz")
            return process
        except OSError:
            time.sleep(0.2)
    return broken(command, "did not start") if wait else process


def lines(records):
    return "".join(json.dumps(record) + "\n" for record in records).encode()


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


def small_disk(folder, size):
    os.mkdir(folder)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},nr_inodes=0,mode=700", "tmpfs", folder]).returncode:
        broken("cannot mount", folder)
    atexit.register(subprocess.run, ["umount", "--lazy", os.path.abspath(folder)])
    return os.path.abspath(folder)


def worker(store, port, room):
    """Starts an ingest process for the server at `port`, with so much room in its temporary folder."""
    process = start(
        "ingest",
        store,
        port + 100,
        "--servers",
        f"http://127.0.0.1:{port}",
        options=f"-Djava.io.tmpdir={small_disk(f'{store}-scratch', room)}",
    )
    if not any(ok(port, "GET", "/v1/ingest")["urls"] or time.sleep(0.5) for _ in range(60)):
        broken("the ingest process is not listed")
    return process


@contextlib.contextmanager
def steady_uploads(port, path, make_body, senders=1):
    """Meanwhile, each sender puts up to twenty small batches a second to `path`, in which {} stands for an id."""
    stop = threading.Event()

    def send():
        while not stop.wait(0.05):
            ask(port, "PUT", path.format(uuid.uuid4()), make_body())

    threads = [threading.Thread(target=send, daemon=True) for _ in range(senders)]
    for thread in threads:
        thread.start()
    try:
        # After a long run, the leader lets the next batches gather for long.
        def version():
            return ok(port, "GET", "/v1/status")["version"]

        first = version()
        if not any(version() > first + 10 or time.sleep(0.5) for _ in range(120)):
            broken("no steady versions")
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def timed(port, *request, timeout=120):
    """Returns the status, or None if there was no answer, and how many seconds that took."""
    began = time.time()
    try:
        status = ask(port, *request, timeout=timeout)[0]
    except TimeoutError:
        status = None
    return status, round(time.time() - began, 1)


def working_in(process, method):
    """Returns whether a thread of the process is in this method now."""
    return method in subprocess.run(["jstack", str(process.pid)], capture_output=True, text=True).stdout
