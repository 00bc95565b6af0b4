"""What the scripts beside this one share: a small job, a server, and requests."""
import atexit
import json
import os
import subprocess
import time
import urllib.error
import urllib.request

from common import SCRIPT, broken, build, df

TEMPORARY = os.path.abspath("tmp")
os.mkdir(TEMPORARY)
os.environ["DELTAFORGE_JAVA_OPTS"] = f"-Xmx600m -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={TEMPORARY}"
os.environ["XDG_STATE_HOME"] = os.path.abspath("state-home")
ITEMS = """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }"""
ports = iter(range(8100, 8200))


def init(store, body=ITEMS):
    if not os.path.exists("job.jar"):
        build("Items", body)
    df("init", store, "--pipeline", "Items", "--jar", "job.jar", "--partitions", "1")


def http(method, url, body=None, headers={}):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method), timeout=90) as answer:
            return 200, answer.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except OSError as e:
        return 0, str(e)


def lines(records):
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def serve(store, *options):
    port = next(ports)
    with open(f"{store}.log", "a") as log:
        process = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), *options], stdout=log, stderr=log)
    atexit.register(process.kill)
    for _ in range(300):
        if http("GET", f"http://127.0.0.1:{port}/healthz")[0] == 200:
            return f"http://127.0.0.1:{port}"
        time.sleep(0.25)
    broken("a server did not start")
