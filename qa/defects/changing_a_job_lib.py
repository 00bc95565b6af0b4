"""What the scripts on changing a job share."""
import atexit
import glob
import http.server
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import urllib.request
import zipfile


def fetch(coordinates, folder):
    return (
        subprocess.run(
            ["mvn", "-q", "-B", "dependency:copy", f"-Dartifact={coordinates}", f"-DoutputDirectory={folder}"],
            cwd=folder,
            capture_output=True,
        ).returncode
        == 0
    )


# `common` cuts the network off. A script that needs libraries imports this module first, which fills Maven's cache.
if "DEFECT_IS_ISOLATED" not in os.environ:
    with open(sys.argv[0]) as script, tempfile.TemporaryDirectory() as unused:
        for named in re.findall(r'"([\w.]+:[\w-]+:\d[\d.]+)"', script.read()):
            fetch(named, unused)

from common import SCRIPT, WORK, attempt, broken, df, rows, until, write  # noqa: E402

TEMPORARY = f"{WORK}/tmp"
os.mkdir(TEMPORARY)
os.environ["DELTAFORGE_JAVA_OPTS"] = f"-Xmx1g -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={TEMPORARY}"
PORTS = itertools.count(8100)
BATCHES = itertools.count()


def libraries(*coordinates):
    """Fetches jars from Maven Central, by GROUP:ARTIFACT:VERSION, and returns their paths."""
    for one in coordinates:
        if not fetch(one, WORK):
            broken("Maven cannot fetch", one)
    return [f"{WORK}/{'-'.join(one.split(':')[1:])}.jar" for one in coordinates]


def add_resources(jar, texts):
    """Adds files to a jar, with the entries of their folders, as Maven does."""
    with zipfile.ZipFile(jar, "a") as out:
        for folder in {os.path.dirname(name) + "/" for name in texts} - set(out.namelist()) - {"/"}:
            out.writestr(folder, "")
        for name, text in texts.items():
            out.writestr(name, text)


def plain_java(main, jars, *args):
    """Returns what a class's `main` prints outside DeltaForge."""
    api = glob.glob(f"{os.path.dirname(SCRIPT)}/lib/core/deltaforge-api-*.jar")
    done = subprocess.run(
        ["java", "-Xmx256m", f"-Djava.io.tmpdir={TEMPORARY}", "-cp", ":".join([*jars, *api]), main, *args],
        capture_output=True,
        text=True,
    )
    return broken(done.stderr) if done.returncode else done.stdout.strip()


def failure_of(done):
    return " ".join(done.stderr[done.stderr.rfind("deltaforge: "):].split())


def submit(target, records, *flags):
    df("submit", target, write(f"batch{next(BATCHES)}.jsonl", records), *flags)


def publish(store, job, jars, records, table, *flags):
    """Returns a table's rows after a new store's first run, or the failure of `init` or `run` as a string."""
    done = attempt("init", store, "--pipeline", job, "--partitions", "2", *[f"--jar={jar}" for jar in jars], *flags)
    if not done.returncode:
        submit(store, records)
        done = attempt("run", store)
    return failure_of(done) if done.returncode else rows(store, table)


def status(url):
    try:
        with urllib.request.urlopen(f"{url}/v1/status", timeout=30) as answer:
            return json.load(answer)
    except OSError:
        return {}


def serve(store, *flags):
    """Starts a server, and returns its URL."""
    port = next(PORTS)
    server = subprocess.Popen(
        [SCRIPT, "serve", store, "--port", str(port), "--every", "now", *flags],
        stdout=open(f"{store}.log", "a"),
        stderr=subprocess.STDOUT,
    )
    atexit.register(server.kill)
    url = f"http://127.0.0.1:{port}"
    return url if until(lambda: status(url), 90) else broken("the server did not start")


class Service(http.server.ThreadingHTTPServer):
    """A mock for a costly map. `asked` lists the values that it has answered, and `refuses` may make it answer 503."""

    def __init__(self):
        self.asked, self.refuses = [], lambda value: False
        service = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                is_away = service.refuses(self.path[1:])
                if not is_away:
                    service.asked.append(self.path[1:])
                self.send_response(503 if is_away else 200)
                self.end_headers()
                self.wfile.write(b"answer")

            def log_message(self, *unused):
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        threading.Thread(target=self.serve_forever, daemon=True).start()
