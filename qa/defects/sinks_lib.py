"""Real servers for the scripts on sinks: PostgreSQL, OpenSearch, Iceberg's REST catalog and MinIO. All listen on the
private loopback."""
import contextlib
import hashlib
import hmac
import http.client
import http.server
import re  # noqa: F401
import signal  # noqa: F401
import socket
import threading
import time
import atexit
import glob
import json
import os
import shutil
import subprocess
from common import ROOT, SCRIPT, WORK, attempt, broken, df

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ.update(
    AWS_ACCESS_KEY_ID="test-key",
    AWS_SECRET_ACCESS_KEY="test-secret",
    AWS_REGION="us-east-1",
    AWS_EC2_METADATA_DISABLED="true",
    AWS_ENDPOINT_URL="http://127.0.0.1:9000",
)


def serve(name, command, is_up, **options):
    log = open(f"{WORK}/{name}.log", "w")
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, **options)
    atexit.register(lambda: (process.kill(), process.wait()))
    for _ in range(400):
        try:
            if is_up():
                return process
        except OSError:
            pass
        if process.poll() is not None:
            break
        time.sleep(0.3)
    broken(name, "did not start:", open(log.name).read()[-1500:])


def ask(port, method, path, body=None, headers=None):
    """Returns the status and the bytes of an answer."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=90)
    data = body if body is None or isinstance(body, bytes) else json.dumps(body)
    connection.request(method, path, data, headers or {"Content-Type": "application/json"})
    answer = connection.getresponse()
    return answer.status, answer.read()


def test_classes():
    target = f"{ROOT}/qa/connector-tests/target"
    if not os.path.exists(f"{target}/test.classpath"):
        broken("qa/connector-tests is not built")
    return f"{target}/test-classes:" + open(f"{target}/test.classpath").read().strip()


class Postgres:
    def __init__(self):
        found = sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb"))
        if not found:
            broken("PostgreSQL is not installed")
        self.bin = os.path.dirname(found[-1])
        # The mounts are this script's own. The user postgres may be unable to reach its temporary folder.
        subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
        user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
        done = subprocess.run(
            [
                *user,
                f"{self.bin}/initdb",
                "-D",
                "data",
                "-U",
                "test",
                "-A",
                "trust",
                "-E",
                "UTF8",
                "--no-locale",
                "--no-sync",
            ],
            cwd="/dev/shm",
            capture_output=True,
            text=True,
        )
        if done.returncode:
            broken(done.stderr)
        self.process = serve(
            "postgres",
            [
                *user,
                f"{self.bin}/postgres",
                "-D",
                "data",
                "-h",
                "127.0.0.1",
                "-k",
                "",
                "-c",
                "fsync=off",
                "-c",
                "max_wal_size=200MB",
            ],
            lambda: self.attempt("postgres", "SELECT 1").returncode == 0,
            cwd="/dev/shm",
        )
        atexit.register(
            subprocess.run,
            [*user, f"{self.bin}/pg_ctl", "-D", "data", "-m", "immediate", "stop"],
            cwd="/dev/shm",
            capture_output=True,
        )

    def signal(self, number):  # noqa: F811
        """Signals the server and all its processes."""
        for pid in [
            self.process.pid,
            *subprocess.run(["pgrep", "-P", str(self.process.pid)], capture_output=True).stdout.split(),
        ]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), number)

    def psql(self, database):
        return [f"{self.bin}/psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1", "-U", "test", database]

    def attempt(self, database, text):
        return subprocess.run(self.psql(database), input=text, capture_output=True, text=True)

    def sql(self, database, text):
        done = self.attempt(database, text)
        if done.returncode:
            broken(text, done.stderr)
        return done.stdout.splitlines()

    def create(self, database):
        """Makes a database, and returns a sink's URL for it."""
        self.sql("postgres", f"CREATE DATABASE {database}")
        return f"jdbc:postgresql://127.0.0.1/{database}?user=test&sslmode=disable"


class OpenSearch:
    url = "opensearch:http://127.0.0.1:9200"

    def __init__(self, more=None):
        settings = {
            "path.home": f"{WORK}/opensearch",
            "http.port": 9200,
            "network.host": "127.0.0.1",
            "discovery.type": "single-node",
            "node.name": "test",
            "cluster.routing.allocation.disk.threshold_enabled": "false",
        } | (more or {})
        with open("Search.java", "w") as out:
            out.write(
                """public class Search { public static void main(String[] pairs) throws Exception {
              var settings = org.opensearch.common.settings.Settings.builder();
              for (String pair : pairs) settings.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
              new org.opensearch.node.Node(new org.opensearch.env.Environment(settings.build(), null),
                  java.util.List.of(org.opensearch.transport.Netty4Plugin.class), true) {}.start();
              System.in.readAllBytes();
            } }"""
            )
        if subprocess.run(
            ["javac", "-proc:none", "-nowarn", "-cp", test_classes(), "-d", "search", "Search.java"]
        ).returncode:
            broken("cannot compile against OpenSearch")
        self.settings = settings
        self.start()

    def start(self):
        self.process = serve(
            "opensearch",
            [
                "java",
                "-Xmx1g",
                "-XX:ActiveProcessorCount=2",
                "-XX:TieredStopAtLevel=1",
                f"-Djava.io.tmpdir={WORK}",
                "-cp",
                f"search:{test_classes()}",
                "Search",
                *(f"{name}={value}" for name, value in self.settings.items()),
            ],
            lambda: ask(9200, "GET", "/_cluster/health?wait_for_status=yellow")[0] == 200,
        )

    def call(self, method, path, body=None):
        status, answer = ask(9200, method, path, body)
        if status >= 300:
            broken(method, path, answer)
        return json.loads(answer)

    def search(self, alias, query=None):
        """Returns the documents by their ids."""
        found = self.call("POST", f"/{alias}/_search", dict(size=10000, query=query or {"match_all": {}}))
        return {hit["_id"]: hit["_source"] for hit in found["hits"]["hits"]}


def iceberg_catalog(port=8181):
    folder = f"{WORK}/catalog"
    os.makedirs(folder)
    serve(
        "catalog",
        [
            "java",
            "-Xmx500m",
            "-XX:ActiveProcessorCount=2",
            "-XX:TieredStopAtLevel=1",
            f"-Dorg.sqlite.tmpdir={folder}",
            "-cp",
            test_classes(),
            "dev.deltaforge.connectors.IcebergCatalog",
            folder,
            str(port),
        ],
        lambda: ask(port, "GET", "/v1/config")[0] == 200,
    )


class Minio:
    """Has the bucket `crawls`."""

    def __init__(self):
        if not shutil.which("minio"):
            broken("minio is not installed")
        settings = dict(
            os.environ,
            MINIO_ROOT_USER="test-key",
            MINIO_ROOT_PASSWORD="test-secret",
            MINIO_UPDATE="off",
            MINIO_BROWSER="off",
            MINIO_CALLHOME_ENABLE="off",
        )
        serve(
            "minio",
            ["minio", "server", "--certs-dir", f"{WORK}/certs", "--address", "127.0.0.1:9000", f"{WORK}/minio"],
            lambda: self.signed("PUT", "/crawls")[0] in (200, 409),
            env=settings,
        )

    def signed(self, method, path, body=b"", query="", service="s3", more=None):
        now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": "127.0.0.1:9000", "x-amz-content-sha256": digest, "x-amz-date": now}
        request = "\n".join(
            [
                method,
                path,
                query,
                *(f"{name}:{value}" for name, value in headers.items()),
                "",
                ";".join(headers),
                digest,
            ]
        )
        scope = [now[:8], "us-east-1", service, "aws4_request"]
        key = b"AWS4test-secret"
        for text in (
            *scope,
            "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()]),
        ):
            key = hmac.digest(key, text.encode(), "sha256")
        headers["Authorization"] = (
            f"AWS4-HMAC-SHA256 Credential=test-key/{'/'.join(scope)}, SignedHeaders={';'.join(headers)},"
            f" Signature={key.hex()}"
        )
        return ask(9000, method, f"{path}?{query}".rstrip("?"), body, headers | (more or {}))


def listen(port, answer):
    """Serves HTTP. `answer` takes the request and its body, and returns the status, the headers and the body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            status, headers, body = answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response(status)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        do_HEAD = do_POST = do_PUT = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True
    ).start()


def new_store(store, job, url, *options, jar="job.jar", init=()):
    """Makes a store with a sink named out."""
    df("init", store, "--pipeline", job, "--jar", jar, "--partitions", "4", *init)
    df("sink", "add", store, "out", "--to", url, *options)


def publish(store, lines):
    """Each line is a record, or its JSON."""
    with open(f"{store}.jsonl", "w") as out:
        out.writelines((it if isinstance(it, str) else json.dumps(it)) + "\n" for it in lines)
    df("submit", store, out.name)
    df("run", store)


def sync(store, *options):
    """Returns the sink's failure, or the empty text."""
    done = attempt("sink", "sync", store, "out", *options)
    return " ".join(done.stderr.split())[-600:] or "failed" if done.returncode else ""


def server(store, port, *options):
    return serve(
        f"server{port}",
        [SCRIPT, "serve", store, "--port", str(port), *options],
        lambda: ask(port, "GET", "/healthz")[0] == 200,
    )


def status(port):
    return json.loads(ask(port, "GET", "/v1/status")[1])


def pyiceberg(code):
    """Runs code beside pyiceberg, and returns the JSON that it prints."""
    python = "/opt/deltaforge-tools/iceberg/bin/python"
    if not os.path.exists(python):
        broken("pyiceberg is not installed")
    done = subprocess.run(
        [python, "-c", "import json\nfrom pyiceberg.table import StaticTable\n" + code], capture_output=True, text=True
    )
    if done.returncode:
        broken("pyiceberg:", done.stderr[-1500:])
    return json.loads(done.stdout)


def link(port, target_port, before_sending, after_closing=lambda number, sent: None):
    """Relays TCP. Before a client's bytes go on, `before_sending` gets the connection's number, their count and the count so far, and may wait."""  # noqa: E501

    def pass_on(number, source, target, is_client):
        sent = 0
        try:
            while data := source.recv(16384):
                if is_client:
                    before_sending(number, len(data), sent)
                target.sendall(data)
                sent += len(data)
        except OSError:
            pass
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)
        if is_client:
            after_closing(number, sent)

    def accept(listener):
        for number in range(100_000):
            client = listener.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            for ends in ((client, target, True), (target, client, False)):
                threading.Thread(target=pass_on, args=(number, *ends), daemon=True).start()

    threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True).start()


def cluster(*options):
    """Starts a small cluster, and returns its servers' URLs."""
    small = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
    atexit.register(attempt, "cluster", "down", "cluster")
    df(
        "cluster",
        "up",
        "cluster",
        "--wait",
        "240",
        "--set",
        "spark.executor.memory=700m",
        "--jvm",
        f"server=-Xmx700m {small}",
        "--jvm",
        f"namenode=-Xmx400m {small}",
        *options,
    )
    for line in df("cluster", "env", "cluster").splitlines():
        name, value = line.removeprefix("export ").split("=", 1)
        os.environ[name] = value.strip("'")
    return os.environ["DELTAFORGE_SERVERS"]
