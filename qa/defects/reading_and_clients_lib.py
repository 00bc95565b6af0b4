"""What the scripts on reading and the clients share: a small job, servers, requests, MinIO, and both clients."""
import atexit
import glob
import hashlib
import hmac
import http.client
import importlib
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time

from common import ROOT, SCRIPT, broken, build, df

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx600m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["XDG_STATE_HOME"] = os.path.abspath("state-home")
ITEMS = """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }"""
MINIO = 9000
ports = iter(range(8100, 8300))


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


def lines(records):
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def within(seconds, condition, pause=0.2):
    end = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(pause)
    return found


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
        within(120, lambda: self.process.poll() is not None or self.ask("GET", "/healthz")[0] == 200)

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


def python_client():
    """Returns the module of the product's Python client."""
    sys.path.insert(0, f"{ROOT}/python/src")
    return importlib.import_module("deltaforge")


def java_program(body):
    """Compiles the body of a `main` that uses the Java client, and returns its command."""
    jars = ":".join(glob.glob(f"{os.path.dirname(SCRIPT)}/lib/core/*.jar"))
    os.makedirs("program", exist_ok=True)
    with open("program/Program.java", "w") as out:
        out.write(
            "import dev.deltaforge.client.*; import dev.deltaforge.protocol.*; import java.util.*; import"
            " java.nio.file.*;\nimport com.fasterxml.jackson.databind.JsonNode;\npublic class Program { public static"
            f" void main(String[] args) throws Exception {{ {body} }} }}"
        )
    if subprocess.run(["javac", "-proc:none", "-cp", jars, "program/Program.java"]).returncode:
        broken("the Java program does not compile")
    return [
        "java",
        "-Xmx400m",
        "-XX:ActiveProcessorCount=2",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        f"{jars}:program",
        "Program",
    ]


def s3_env(port=MINIO):
    return dict(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}",
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="test-key",
        AWS_SECRET_ACCESS_KEY="test-secret",
        AWS_EC2_METADATA_DISABLED="true",
    )


def start_minio():
    """Starts MinIO on loopback with the bucket `bucket`, and points every later command at it."""

    def make_bucket():
        now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(b"").hexdigest()
        headers = {"host": f"127.0.0.1:{MINIO}", "x-amz-content-sha256": digest, "x-amz-date": now}
        request = "\n".join(
            ["PUT", "/bucket", "", *(f"{k}:{v}" for k, v in headers.items()), "", ";".join(headers), digest]
        )
        scope, key = [now[:8], "us-east-1", "s3", "aws4_request"], b"AWS4test-secret"
        for text in (
            *scope,
            "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()]),
        ):
            key = hmac.digest(key, text.encode(), "sha256")
        headers["Authorization"] = (
            f"AWS4-HMAC-SHA256 Credential=test-key/{'/'.join(scope)}, "
            f"SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
        )
        return ask(MINIO, "PUT", "/bucket", None, headers)[0] in (200, 409)

    os.environ.update(s3_env())
    os.makedirs("minio")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "none", "minio"], check=True)
    settings = dict(
        os.environ,
        MINIO_ROOT_USER="test-key",
        MINIO_ROOT_PASSWORD="test-secret",
        MINIO_UPDATE="off",
        MINIO_BROWSER="off",
        MINIO_CALLHOME_ENABLE="off",
        GOMAXPROCS="3",
    )
    subprocess.Popen(
        ["minio", "server", "--certs-dir", "minio/certs", "--address", f"127.0.0.1:{MINIO}", "minio/data"],
        env=settings,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    within(60, make_bucket) or broken("MinIO did not start")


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


def proxy(server, change):
    """Passes requests on, one for each connection. Sends `change(request, answer)` back, and closes. Returns its URL."""  # noqa: E501

    def talk(client):
        with client, client.makefile("rb") as reader, socket.create_connection(("127.0.0.1", server.port)) as upstream:
            head = [reader.readline()]
            while head[-1].strip():
                head.append(reader.readline())
            length = sum(int(it[15:]) for it in head if it.lower().startswith(b"content-length:"))
            if head[-1]:
                upstream.sendall(b"".join(head[:-1]) + b"Connection: close\r\n\r\n" + reader.read(length))
                client.sendall(change(head[0], upstream.makefile("rb").read()))

    def accept():
        while True:
            threading.Thread(target=talk, args=(listener.accept()[0],), daemon=True).start()

    listener = socket.create_server(("127.0.0.1", next(ports)))
    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"
