"""What the scripts beside this one share: a small job, servers that elect a leader, and requests."""
import atexit
import importlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request

from common import ROOT, SCRIPT, broken, build, df, write

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx600m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["XDG_STATE_HOME"] = os.path.abspath("state-home")
ITEMS = """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }"""
CHECKED = """record Item(long id, String text) {}
  public void define(Pipeline p) {
    long from = Long.parseLong(p.parameters().string("from", "0"));
    p.output("items", p.input(Input.of("items", Item.class, "id")).filter(item -> item.id() >= from), "id");
    p.expect("items").shrinksAtMost(0.1); }"""
ports = iter(range(8100, 8200))


def init(store, body=ITEMS, name="Items", *options):
    if not os.path.exists(f"{name}.jar"):
        build(name, body, f"{name}.jar")
    df("init", store, "--pipeline", name, "--jar", f"{name}.jar", "--partitions", "2", *options)


def http(method, url, body=None, timeout=30, headers={}):
    try:
        text = urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method), timeout=timeout).read()
        return 200, json.loads(text)
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except OSError as e:
        return 0, str(e)


def lines(records):
    return "".join(json.dumps(r) + "\n" for r in records).encode()


def within(seconds, condition):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end:
        time.sleep(0.25)
    return found


class Server:
    def __init__(self, store, *options, env={}):
        port = next(ports)
        self.url, self.log = f"http://127.0.0.1:{port}", f"server-{port}.log"
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [SCRIPT, "serve", store, "--port", str(port), *options],
                stdout=log,
                stderr=log,
                env=dict(os.environ, **env),
            )
        atexit.register(self.kill)
        within(90, lambda: http("GET", self.url + "/healthz")[0] == 200) or broken(
            "a server did not start", open(self.log).read()
        )

    def leads(self):
        status, answer = http("GET", self.url + "/healthz", timeout=2)
        return status == 200 and answer["leader"]

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)

    def wake(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()


def leader_and_follower(store, *options):
    leader = Server(store, "--elect", *options)
    within(60, leader.leads) or broken("no server leads")
    return leader, Server(store, "--elect", *options)


def drop(folder, name, records):
    """Puts a finished file into a watched folder."""
    os.rename(write(f"{folder}/.{name}", records), f"{folder}/{name}")


def items(server):
    """Publishes all accepted batches, and returns the table."""
    status, answer = http("POST", server.url + "/v1/runs", timeout=90)
    status == 200 or broken("a run failed", answer)
    return {row["id"]: row["text"] for row in http("GET", server.url + "/v1/tables/items/rows?limit=100000")[1]["rows"]}


def python_client():
    """Returns the module of the product's Python client."""
    sys.path.insert(0, f"{ROOT}/python/src")
    return importlib.import_module("deltaforge")
