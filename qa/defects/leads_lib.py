"""What the scripts on the leads share: a small job, servers, a proxy, web archives and PostgreSQL, all on loopback."""
import atexit
import glob
import http.client
import http.server
import json
import os
import socket
import subprocess
import sys
import threading
import time
import uuid

from common import SCRIPT, WORK, attempt, broken, build, df, rows, write

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["XDG_STATE_HOME"] = f"{WORK}/state-home"
os.environ.update(
    AWS_ACCESS_KEY_ID="test-key",
    AWS_SECRET_ACCESS_KEY="test-secret",
    AWS_REGION="us-east-1",
    AWS_EC2_METADATA_DISABLED="true",
    AWS_ENDPOINT_URL="http://127.0.0.1:9000",
)
sys.excepthook = lambda *failure: (sys.__excepthook__(*failure), sys.exit(2))


def copier(fields="String id, long n", more="", jar="copy.jar", key="id", mark=""):
    """The arguments for a job whose table `out` has the records of the input `in`."""
    body = """%s record Item(%s) {}
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Item.class, "%s")%s), "%s"); }"""
    return ["--pipeline", "Copy", "--jar", build("Copy", body % (mark, fields, key, more, key), jar)]


def table(target, field="n", key="id"):
    return {row[key]: row[field] for row in rows(target, "out")}


def items(path, **values):
    return write(path, [{"id": key, "n": n} for key, n in values.items()])


def publish(target, **values):
    df("submit", target, items("batch.jsonl", **values))
    df("run", target)


def show(*args):
    """Runs a command that may fail, and prints what it says."""
    done = attempt(*args, timeout=240)
    print("$", *args, "->", done.returncode, " ".join((done.stdout + done.stderr).split())[:600], flush=True)
    return done


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.2)
    return result


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start(command, port, **options):
    log = f"{WORK}/{port}.log"
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=open(log, "a"), stderr=subprocess.STDOUT, **options
    )
    atexit.register(lambda: (process.kill(), process.wait()))
    if not until(lambda: process.poll() is not None or listens(port), 120) or process.poll() is not None:
        broken("nothing listens on", port, open(log).read()[-2000:])
    process.url = f"http://127.0.0.1:{port}"
    return process


def serve(store, port, *options, prefix=()):
    return start([*prefix, SCRIPT, "serve", store, "--port", str(port), *options], port)


def stop(process):
    process.terminate()
    process.wait()


def ask(port, method, path, body=None, headers=None):
    """Returns the status, the headers and the bytes of an answer."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
    try:
        connection.request(method, path, json.dumps(body) + "\n" if isinstance(body, dict) else body, headers or {})
        answer = connection.getresponse()
        return answer.status, dict(answer.getheaders()), answer.read()
    finally:
        connection.close()


def listen(address, answer):
    """Serves HTTP. `answer` takes the request and its body, and returns what `ask` does."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            status, headers, body = answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response_only(status)
            headers.pop("Transfer-Encoding", None)
            for name, value in ({"Content-Length": len(body)} | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_HEAD = do_POST = do_PUT = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(address, Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def archive(path, day, fetches):
    """Writes a web archive. `fetches` has a status and a page for each URL."""
    with open(path, "wb") as out:
        for url, (status, html) in fetches.items():
            block = f"HTTP/1.1 {status} X\r\nContent-Type: text/html\r\nContent-Length: {len(html)}\r\n\r\n{html}"
            out.write(
                (
                    f"WARC/1.0\r\nWARC-Type: response\r\nWARC-Record-ID: <urn:uuid:{uuid.uuid4()}>\r\n"
                    f"WARC-Date: 2026-01-{day:02}T00:00:00Z\r\nWARC-Target-URI: {url}\r\n"
                    "Content-Type: application/http; msgtype=response\r\n"
                    f"Content-Length: {len(block)}\r\n\r\n{block}\r\n\r\n"
                ).encode()
            )
    return path


class Postgres:
    url = "jdbc:postgresql://127.0.0.1:5432/postgres?user=test&sslmode=disable"
    user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]

    def __init__(self):
        self.bin = os.path.dirname(max(glob.glob("/usr/lib/postgresql/*/bin/initdb") or broken("no PostgreSQL")))
        # The mounts are this script's own. The user postgres may be unable to reach its temporary folder.
        subprocess.run(["mount", "-t", "tmpfs", "none", "/mnt"], check=True)
        subprocess.run(
            [
                *self.user,
                f"{self.bin}/initdb",
                "-D",
                "/mnt/pg",
                "-U",
                "test",
                "-A",
                "trust",
                "-E",
                "UTF8",
                "--no-locale",
                "--no-sync",
            ],
            check=True,
            capture_output=True,
            cwd="/mnt",
        )
        start(
            [
                "unshare",
                "--ipc",
                *self.user,
                f"{self.bin}/postgres",
                "-D",
                "/mnt/pg",
                "-h",
                "127.0.0.1",
                "-k",
                "",
                "-c",
                "fsync=off",
                "-c",
                "dynamic_shared_memory_type=mmap",
            ],
            5432,
            cwd="/mnt",
        )
        until(lambda: self.sql("SELECT 1") == "1", 60) or broken("PostgreSQL does not start")

    def sql(self, text):
        """Returns the rows, or the error."""
        done = subprocess.run(
            [f"{self.bin}/psql", "-h", "127.0.0.1", "-U", "test", "-XAtq", "postgres"],
            input=text,
            capture_output=True,
            text=True,
        )
        return (done.stdout + done.stderr).strip()
