"""What the scripts on the operator's tools share."""
import base64
import contextlib
import glob
import hashlib
import json
import os
import random
import shutil
import subprocess
import time
import urllib.error
import urllib.request

import common
from common import attempt, broken, df  # noqa: F401

JAVA = "-Xmx768m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["DELTAFORGE_JAVA_OPTS"] = JAVA
os.environ["XDG_STATE_HOME"] = f"{common.WORK}/xdg-state"


def js(*args):
    return json.loads(df(*args, "--json"))


def said(done):
    return " ".join((done.stdout + done.stderr).split())[:500]


def lose_newer_input(store, backup):
    """Loses the kept input that the store has written since its backup, so that `restore` must replay."""
    newer = set(os.listdir(f"{store}/input")) - set(os.listdir(f"{backup}/input"))
    if not newer:
        broken("the store has no newer input")
    for name in newer:
        shutil.rmtree(f"{store}/input/{name}")


def exported(store, name, *options):
    """The lines of `export --input`, sorted."""
    shutil.rmtree("exported", ignore_errors=True)
    df("export", store, "--input", name, "--out", "exported", *options)
    lines = [line for path in glob.glob(f"exported/{name}/*.jsonl") for line in open(path)]
    return [json.loads(line) for line in sorted(lines)]


def flip(path, at):
    """Turns one byte of a file, as a bad disk would."""
    os.chmod(path, 0o644)
    with open(path, "r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 0xFF]))


def _record(kind, url, date, block, html, more=""):
    digest = base64.b32encode(hashlib.sha1(html.encode()).digest()).decode()
    name = hashlib.md5(f"{kind}{url}{date}".encode()).hexdigest()
    return (
        f"WARC/1.0\r\nWARC-Type: {kind}\r\nWARC-Record-ID: <urn:x:{name}>\r\nWARC-Date: {date}\r\n"
        f"WARC-Target-URI: {url}\r\nWARC-Payload-Digest: sha1:{digest}\r\n{more}"
        f"Content-Type: application/http; msgtype=response\r\nContent-Length: {len(block)}\r\n\r\n{block}\r\n\r\n"
    )


def _head(status, html):
    return f"HTTP/1.1 {status} X\r\nContent-Type: text/html; charset=utf-8\r\nContent-Length: {len(html)}\r\n\r\n"


def fetch(url, date, html, status=200):
    return _record("response", url, date, _head(status, html) + html, html)


def revisit(url, date, html):
    profile = "WARC-Profile: http://netpreserve.org/warc/1.0/revisit/identical-payload-digest\r\n"
    return _record("revisit", url, date, _head(200, html), html, profile)


def warc(path, *records):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "w", newline="") as out:
        out.write("".join(records))
    return path


@contextlib.contextmanager
def served(store, *options, every="off"):
    server = subprocess.Popen(
        [common.SCRIPT, "serve", store, "--every", every, *options],
        stdout=open("server.log", "a"),
        stderr=subprocess.STDOUT,
    )
    try:
        deadline = time.time() + 90
        while True:
            try:
                http("GET", "/status")
                break
            except OSError:
                if time.time() > deadline:
                    broken("the server did not start")
                time.sleep(0.1)
        yield
    finally:
        server.terminate()
        server.wait()


def http(method, path, body=None, **headers):
    """Returns the status and the answer. A list is sent as JSON Lines."""
    if isinstance(body, (list, dict)):
        body = "".join(json.dumps(it) + "\n" for it in (body if isinstance(body, list) else [body])).encode()
    headers = {"Content-Type": "application/json", **{name.replace("_", "-"): value for name, value in headers.items()}}
    try:
        answer = urllib.request.urlopen(
            urllib.request.Request(f"http://127.0.0.1:8080/v1{path}", body, headers, method=method), timeout=120
        )
    except urllib.error.HTTPError as refusal:
        answer = refusal
    return answer.status, json.loads(answer.read() or "{}")


def ok(method, path, body=None, **headers):
    status, answer = http(method, path, body, **headers)
    if status >= 300:
        broken(method, path, status, answer)
    return answer


def text_of(seed, size=3000):
    """Text that hardly compresses."""
    return base64.b64encode(random.Random(seed).randbytes(size)).decode()[:size]


def new_store(store):
    """A store whose table `docs` has each record's first three characters."""
    if not os.path.exists("docs.jar"):
        common.build(
            "Docs",
            """record Doc(String id, String text) {} record Start(String id, String start) {}
          public void define(Pipeline p) {
            p.output("docs", p.input(Input.of("crawl", Doc.class, "id"))
                .map(Start.class, d -> new Start(d.id(), d.text().substring(0, 3))), "id"); }""",
            "docs.jar",
        )
    df("init", store, "--pipeline", "Docs", "--jar", "docs.jar", "--partitions", "4")


def stage_unchanged(store, records):
    """Stages a file that repeats kept records, as the clients do. Returns its receipt once it has markers."""
    for _ in range(20):
        before = set(glob.glob(f"{store}/uploads/*/*"))
        receipt = ok("POST", "/inputs/crawl/files", records, DeltaForge_Resendable="true")["receipt"]
        written = sum(os.path.getsize(path) for path in set(glob.glob(f"{store}/uploads/*/*")) - before)
        if written < 100 * len(records):
            return receipt
        time.sleep(0.5)
    broken("the server wrote no markers")
