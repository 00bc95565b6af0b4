"""Servers on loopback with small jobs, requests to them, and their clients."""
import atexit
import base64
import http.client
import importlib
import json
import os
import signal
import subprocess
import sys

from common import ROOT, SCRIPT, SMALL, broken, build, df, lines, until, use_java

use_java(f"-Xmx600m {SMALL}")
ITEMS = """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }"""
DOCS = """
  public record Doc(String id, String body) {}
  public record Size(String id, long size) {}
  public void define(Pipeline p) {
    int extra = p.parameters().integer("extra", 0);
    p.output("sizes", p.input(Input.of("docs", Doc.class, "id")).map(Size.class, d -> new Size(d.id(), d.body().length() + extra)), "id");
  }"""  # noqa: E501
ports = iter(range(8100, 8300))


def docs(prefix, count, size):
    """Returns records of the job DOCS, whose bodies hardly compress."""
    return [dict(id=f"{prefix}{n}", body=base64.b64encode(os.urandom(size)).decode()[:size]) for n in range(count)]


def init(store, body=ITEMS, name="Items", partitions=4):
    if not os.path.exists(f"{name}.jar"):
        build(name, body, f"{name}.jar")
    df("init", store, "--pipeline", name, "--jar", f"{name}.jar", "--partitions", str(partitions))


def ask(port, method, path, body=None, headers=None, timeout=60):
    """Returns the status and the body, as JSON if it is that. The status is 0 without a whole answer."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        answer = connection.getresponse()
        data = answer.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        connection.close()
    is_json = answer.headers.get_content_type() in ("application/json", "application/problem+json") and data
    return answer.status, json.loads(data) if is_json else data


class Server:
    def __init__(self, store, *options, command="serve", port=None, **env):
        self.port = port or next(ports)
        self.url = f"http://127.0.0.1:{self.port}"
        with open(f"{self.port}.log", "a") as log:
            self.process = subprocess.Popen(
                [SCRIPT, command, store, "--port", str(self.port), *options],
                stdout=log,
                stderr=log,
                env=dict(os.environ, **env),
            )
        atexit.register(self.kill)
        until(lambda: self.process.poll() is not None or self.ask("GET", "/healthz")[0] == 200, 120)

    def started(self):
        return self if self.ask("GET", "/healthz")[0] == 200 else broken("a server did not start", self.log())

    def ask(self, *request, **options):
        return ask(self.port, *request, **options)

    def ok(self, *request, **options):
        status, answer = self.ask(*request, **options)
        return answer if status == 200 else broken(request[:2], status, answer)

    def publish(self, records, input="-"):
        self.ok("PUT", f"/v1/inputs/{input}/batches/{os.urandom(8).hex()}", lines(records))
        return self.ok("POST", "/v1/runs", timeout=180)

    def log(self):
        with open(f"{self.port}.log", errors="replace") as log:
            return log.read()

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)

    def wake(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()


def behind_a_slow_link(number, packets):
    """Makes a client's network, behind a router with 4 Mbit/s each way and a queue of so many packets.
    Returns the servers' address from there, and the words that run a command there."""
    if not os.path.ismount("/run/netns") or not os.path.exists("/run/netns/ours"):
        subprocess.run(
            "mount -t tmpfs none /run && mount --mkdir -t tmpfs none /run/netns && touch /run/netns/ours",
            shell=True,
            check=True,
        )
    router, client, near, far = f"router{number}", f"client{number}", f"10.{number}.0", f"10.{number}.1"
    queue = f"root tbf rate 4mbit burst 8k limit {packets * 1514}"
    done = subprocess.run(
        [
            "bash",
            "-ec",
            f"""
        ip netns add {router}; ip netns add {client}
        ip link add s{number} gso_max_segs 1 type veth peer name near netns {router}
        ip -n {client} link add c gso_max_segs 1 type veth peer name far netns {router}
        ip addr add {near}.1/24 dev s{number}; ip link set s{number} up
        ip -n {router} addr add {near}.2/24 dev near; ip -n {router} link set near up
        ip -n {router} addr add {far}.2/24 dev far; ip -n {router} link set far up
        ip -n {client} addr add {far}.1/24 dev c; ip -n {client} link set c up; ip -n {client} link set lo up
        ip route add {far}.0/24 via {near}.2 congctl cubic; ip -n {client} route add {near}.0/24 via {far}.2 congctl cubic
        ip netns exec {router} sysctl -q net.ipv4.ip_forward=1
        tc -n {router} qdisc add dev near {queue}; tc -n {router} qdisc add dev far {queue}""",  # noqa: E501
        ],
        capture_output=True,
        text=True,
    )
    return broken("no slow link", done.stderr) if done.returncode else (f"{near}.1", ["ip", "netns", "exec", client])


def python_client():
    """Returns the module of the product's Python client."""
    sys.path.insert(0, f"{ROOT}/python/src")
    return importlib.import_module("deltaforge")
