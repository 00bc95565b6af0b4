"""What the scripts on the journal's leads share: small servers of other systems, and web archives."""
import atexit
import base64
import glob
import hashlib
import json
import os
import subprocess
import time
import urllib.error
import urllib.request

from common import ROOT, SCRIPT, WORK, broken

SMALL = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.mkdir(f"{WORK}/tmp")
os.environ["DELTAFORGE_JAVA_OPTS"] = f"-Xmx700m {SMALL} -Djava.io.tmpdir={WORK}/tmp"
os.environ["XDG_STATE_HOME"] = f"{WORK}/xdg-state"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def until(seconds, condition, pause=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(pause)


def http(method, url, body=None, timeout=60, headers=()):
    """Returns the status, and the answer's JSON or text. The status is 0 if there was no answer."""
    try:
        answer = OPENER.open(urllib.request.Request(url, body, dict(headers), method=method), timeout=timeout)
    except urllib.error.HTTPError as e:
        answer = e
    except OSError as e:
        return 0, str(e)
    text = answer.read().decode()
    try:
        return answer.status, json.loads(text)
    except ValueError:
        return answer.status, text


def spawn(name, command, **options):
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=open(f"{WORK}/{name}.log", "a"), stderr=subprocess.STDOUT, **options
    )
    atexit.register(process.kill)
    return process


def log_of(name):
    with open(f"{WORK}/{name}.log") as log:
        return log.read()


def small_disk(name, size):
    os.mkdir(name)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", name]).returncode:
        broken("cannot mount a disk")
    atexit.register(subprocess.run, ["umount", "-l", os.path.abspath(name)])
    return os.path.abspath(name)


def fill(disk, leave=0):
    """Takes all but so many bytes of a small disk, and returns the file that does."""
    room = os.statvfs(disk)
    with open(f"{disk}/filler", "wb") as out:
        os.posix_fallocate(out.fileno(), 0, room.f_bavail * room.f_frsize - leave)
    return f"{disk}/filler"


def serve(store, port, *options, java_options=""):
    environment = dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{os.environ['DELTAFORGE_JAVA_OPTS']} {java_options}")
    process = spawn(f"serve-{port}", [SCRIPT, "serve", store, "--port", str(port), *options], env=environment)
    url = f"http://127.0.0.1:{port}"
    until(90, lambda: http("GET", f"{url}/v1/status")[0] == 200) or broken(log_of(f"serve-{port}"))
    return process, url


def java(*class_and_arguments):
    """Returns the command that runs another system's server from the connector tests' class path."""
    target = f"{ROOT}/qa/connector-tests/target"
    if not os.path.exists(f"{target}/test.classpath"):
        broken("qa/connector-tests is not built")
    with open(f"{target}/test.classpath") as path:
        return [
            "java",
            "-Xmx700m",
            *SMALL.split(),
            f"-Dorg.sqlite.tmpdir={WORK}",
            "-cp",
            f"{target}/test-classes:{path.read().strip()}",
            *class_and_arguments,
        ]


class Debezium:
    """PostgreSQL, a Kafka broker and Kafka Connect. Each connector follows the table of its own name."""

    BROKER = "127.0.0.1:9092"

    def __init__(self):
        self.bin = max(glob.glob("/usr/lib/postgresql/*/bin"), default=None) or broken("no PostgreSQL")
        os.mkdir("kafka")
        with open("kafka/broker.properties", "w") as out:
            out.write(
                f"""process.roles=broker,controller
                node.id=1
                listeners=PLAIN://{self.BROKER},CONTROLLER://127.0.0.1:9093
                controller.quorum.voters=1@127.0.0.1:9093
                controller.listener.names=CONTROLLER
                inter.broker.listener.name=PLAIN
                listener.security.protocol.map=PLAIN:PLAINTEXT,CONTROLLER:PLAINTEXT
                log.dirs=data
                offsets.topic.replication.factor=1\n"""
            )
        spawn("kafka", java("dev.deltaforge.connectors.KafkaBroker"), cwd="kafka")
        os.chmod(WORK, 0o755)
        os.mkdir("pg")
        os.chmod("pg", 0o777)
        user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
        made = subprocess.run(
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
            cwd="pg",
            capture_output=True,
            text=True,
        )
        if made.returncode:
            broken(made.stderr)
        spawn(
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
                "wal_level=logical",
                "-c",
                "fsync=off",
                "-c",
                "max_replication_slots=20",
                "-c",
                "max_wal_senders=20",
            ],
            cwd="pg",
        )
        atexit.register(
            subprocess.run,
            [*user, f"{self.bin}/pg_ctl", "-D", "data", "-m", "immediate", "stop"],
            cwd=f"{WORK}/pg",
            capture_output=True,
        )
        until(60, lambda: not self.psql("SELECT 1").returncode) or broken(log_of("postgres"))

    def psql(self, text):
        return subprocess.run(
            [f"{self.bin}/psql", "-h", "127.0.0.1", "-U", "test", "-XAtq", "-v", "ON_ERROR_STOP=1", "postgres"],
            input=text,
            capture_output=True,
            text=True,
        )

    def sql(self, text):
        done = self.psql(text)
        return broken(done.stderr) if done.returncode else done.stdout.splitlines()

    def connect(self, connectors):
        """Takes each table's further settings. The others are those that docs/guides/kafka.md asks for."""
        converter = "org.apache.kafka.connect.json.JsonConverter"
        converters = [
            f"key.converter={converter}",
            f"value.converter={converter}",
            "value.converter.replace.null.with.default=false",
        ]
        files = {
            "worker": [
                f"bootstrap.servers={self.BROKER}",
                "listeners=http://127.0.0.1:8083",
                *converters,
                "offset.storage.file.filename=offsets",
                "plugin.discovery=service_load",
                "producer.enable.metrics.push=false",
            ]
        }
        for name, settings in connectors.items():
            files[name] = [
                f"name={name}",
                f"slot.name={name}",
                f"topic.prefix={name}",
                f"publication.name={name}",
                f"table.include.list=public.{name}",
                "publication.autocreate.mode=filtered",
                "connector.class=io.debezium.connector.postgresql.PostgresConnector",
                "plugin.name=pgoutput",
                "skipped.operations=none",
                "database.hostname=127.0.0.1",
                "database.port=5432",
                "database.user=test",
                "database.password=test",
                "database.dbname=postgres",
                *converters,
                *settings,
            ]
        for name, lines in files.items():
            with open(f"{name}.properties", "w") as out:
                out.write("\n".join(lines) + "\n")
        spawn("connect", java("org.apache.kafka.connect.cli.ConnectStandalone", *(f"{it}.properties" for it in files)))

    def topic(self, table):
        return f"kafka://{self.BROKER}/{table}.public.{table}"

    def log(self, table):
        return b"".join(open(it, "rb").read() for it in glob.glob(f"{WORK}/kafka/data/{table}.public.{table}-0/*.log"))

    def wait_for(self, table, text):
        until(120, lambda: text.encode() in self.log(table)) or broken(table, "lacks", text, log_of("connect")[-2000:])


def digest(html):
    return "sha1:" + base64.b32encode(hashlib.sha1(html.encode()).digest()).decode()


def fetch(kind, url, html, day):
    """Returns a WARC record: a `response`, or a `revisit` of that payload."""
    block = b"HTTP/1.1 200 OK\r\nContent-Type: text/html; charset=utf-8\r\n\r\n"
    block += html.encode() if kind == "response" else b""
    head = [
        "WARC/1.0",
        f"WARC-Type: {kind}",
        f"WARC-Target-URI: {url}",
        f"WARC-Date: 2020-01-{day:02}T00:00:00Z",
        f"WARC-Record-ID: <urn:x:{os.urandom(8).hex()}>",
        f"WARC-Payload-Digest: {digest(html)}",
        "Content-Type: application/http; msgtype=response",
        f"Content-Length: {len(block)}",
    ]
    if kind == "revisit":
        head.append("WARC-Profile: http://netpreserve.org/warc/1.0/revisit/identical-payload-digest")
    return "\r\n".join(head).encode() + b"\r\n\r\n" + block + b"\r\n\r\n"


def archive(path, *records):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as out:
        out.write(b"".join(records))
    return path
