"""What the scripts on documented limits share: a small job, a server, and PostgreSQL, Kafka and OpenSearch on
loopback."""
import atexit
import glob
import json
import os
import subprocess
import sys
from common import ROOT, SCRIPT, WORK, broken, build, rows, write
import socket
import time
import urllib.error
import urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["XDG_STATE_HOME"] = f"{WORK}/state-home"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
sys.excepthook = lambda *failure: (sys.__excepthook__(*failure), sys.exit(2))


def copier(fields="String id, long n", more="", jar="copy.jar", table="out"):
    """The arguments for a job whose table has the records of the input `in`."""
    return [
        "--pipeline",
        "Copy",
        "--jar",
        build(
            "Copy",
            """record Item(%s) {}
      public void define(Pipeline p) { p.output("%s", p.input(Input.of("in", Item.class, "id")%s), "id"); }"""
            % (fields, table, more),
            jar,
        ),
    ]


def table(target, field="n", name="out"):
    return {row["id"]: row[field] for row in rows(target, name)}


def items(path, **values):
    return write(
        path, [{"id": key, "deleted": True} if n is None else {"id": key, "n": n} for key, n in values.items()]
    )


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.3)
    return result


def start(command, log, **options):
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=open(log, "a"), stderr=subprocess.STDOUT, **options
    )
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def await_port(port, process, log):
    if not until(lambda: process.poll() is not None or listens(port), 150) or process.poll() is not None:
        broken("nothing listens on", port, open(log).read()[-2000:])


def serve(store, port, *options, prefix=(), **environment):
    log = f"{WORK}/serve-{port}.log"
    process = start(
        [*prefix, SCRIPT, "serve", store, "--port", str(port), *options], log, env=dict(os.environ, **environment)
    )
    await_port(port, process, log)
    process.url, process.log = f"http://127.0.0.1:{port}", log
    return process


def http(method, url, body=None, token=None, timeout=120):
    """Returns the status and the text."""
    headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
    data = None if body is None else (body if isinstance(body, str) else json.dumps(body) + "\n").encode()
    try:
        with OPENER.open(urllib.request.Request(url, data, headers, method=method), timeout=timeout) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def files_with(folder, text):
    paths = [f"{above}/{name}" for above, _, names in os.walk(folder) for name in names]
    return [os.path.relpath(path, folder) for path in paths if text.encode() in open(path, "rb").read()]


class Postgres:
    url = "jdbc:postgresql://127.0.0.1:5432/postgres?user=test&sslmode=disable"

    def __init__(self):
        self.bin = os.path.dirname(
            max(glob.glob("/usr/lib/postgresql/*/bin/initdb") or broken("PostgreSQL is not installed"))
        )
        # PostgreSQL refuses to run as root, and its user may not reach the temporary folder.
        subprocess.run(["mount", "-t", "tmpfs", "none", "/mnt"], check=True)
        user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
        subprocess.run(
            [
                *user,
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
                *user,
                f"{self.bin}/postgres",
                "-D",
                "/mnt/pg",
                "-h",
                "127.0.0.1",
                "-k",
                "",
                "-c",
                "wal_level=logical",
                "-c",
                "fsync=off",
                "-c",
                "dynamic_shared_memory_type=mmap",
            ],
            "postgres.log",
            cwd="/mnt",
        )
        until(lambda: self.attempt("SELECT 1").returncode == 0, 60) or broken("PostgreSQL does not start")

    def attempt(self, text, user="test"):
        return subprocess.run(
            [f"{self.bin}/psql", "-h", "127.0.0.1", "-U", user, "-XAtq", "-v", "ON_ERROR_STOP=1", "postgres"],
            input=text,
            capture_output=True,
            text=True,
        )

    def sql(self, text, user="test"):
        done = self.attempt(text, user)
        return broken(text, done.stderr) if done.returncode else done.stdout.splitlines()


def java(*arguments):
    """The command for a class among the connector tests and their libraries."""
    target = f"{ROOT}/qa/connector-tests/target"
    if not os.path.exists(f"{target}/test.classpath"):
        broken("the connector tests are not built")
    path = f"{WORK}/classes:{target}/test-classes:" + open(f"{target}/test.classpath").read().strip()
    return ["java", "-Xmx768m", "-XX:ActiveProcessorCount=1", "-XX:TieredStopAtLevel=1", "-cp", path, *arguments]


KAFKA_CLIENT = """
import java.time.Duration; import java.util.*; import org.apache.kafka.clients.admin.*; import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.TopicPartition; import org.apache.kafka.common.serialization.*;
public class Topics {
  public static void main(String[] a) throws Exception {
    Map<String, Object> s = new HashMap<>(Map.of("bootstrap.servers", "127.0.0.1:9092", "enable.metrics.push", false));
    var id = new TopicPartition(a[1], 0);
    switch (a[0]) {
      case "create" -> { try (Admin admin = Admin.create(s)) {
        Map<String, String> config = new HashMap<>();
        for (int i = 2; i < a.length; i++) config.put(a[i].split("=")[0], a[i].split("=")[1]);
        admin.createTopics(List.of(new NewTopic(a[1], 1, (short) 1).configs(config))).all().get();
        try (var c = new KafkaConsumer<>(s, new StringDeserializer(), new StringDeserializer())) { c.endOffsets(List.of(id)); } } }
      case "send", "commit" -> {
        boolean whole = a[0].equals("commit");
        if (whole) s.put("transactional.id", "t");
        try (var p = new KafkaProducer<>(s, new StringSerializer(), new StringSerializer())) {
          if (whole) { p.initTransactions(); p.beginTransaction(); }
          for (String line : new String(System.in.readAllBytes()).split("\\n")) {
            String[] m = line.split("\\t");
            p.send(new ProducerRecord<>(a[1], m[0], m.length > 1 ? m[1] : null));
          }
          if (whole) p.commitTransaction();
        } }
      case "keys" -> { try (var c = new KafkaConsumer<>(s, new StringDeserializer(), new StringDeserializer())) {
        c.assign(List.of(id)); c.seekToBeginning(List.of(id));
        long end = c.endOffsets(List.of(id)).get(id);
        for (int i = 0; i < 200 && c.position(id) < end; i++) c.poll(Duration.ofMillis(200)).forEach(m -> System.out.println("key " + m.key())); } }
    }
  }
}"""  # noqa: E501


class Kafka:
    def __init__(self, *settings):
        os.makedirs("kafka")
        with open("kafka/broker.properties", "w") as out:
            out.write(
                "\n".join(
                    [
                        "process.roles=broker,controller",
                        "node.id=1",
                        "listeners=PLAINTEXT://127.0.0.1:9092,CONTROLLER://127.0.0.1:9093",
                        "controller.quorum.voters=1@127.0.0.1:9093",
                        "controller.listener.names=CONTROLLER",
                        "log.dirs=data",
                        "offsets.topic.replication.factor=1",
                        "transaction.state.log.replication.factor=1",
                        "transaction.state.log.min.isr=1",
                        "transaction.state.log.num.partitions=1",
                        *settings,
                    ]
                )
            )
        broker = start(java("dev.deltaforge.connectors.KafkaBroker"), "kafka.log", cwd="kafka")
        with open("Topics.java", "w") as out:
            out.write(KAFKA_CLIENT)
        subprocess.run(
            ["javac", "-proc:none", "-cp", java()[-1], "-d", "classes", "Topics.java"], check=True, capture_output=True
        )
        await_port(9092, broker, "kafka.log")

    def call(self, *arguments, text=""):
        done = subprocess.run(java("Topics", *arguments), input=text, capture_output=True, text=True, timeout=150)
        return broken(arguments, done.stderr[-2000:]) if done.returncode else done.stdout

    def create(self, topic, *settings):
        self.call("create", topic, *settings)
        return f"kafka://127.0.0.1:9092/{topic}"

    def send(self, topic, values, how="send"):
        """A value of None is a tombstone."""
        self.call(
            how,
            topic,
            text="\n".join(
                key if n is None else key + "\t" + json.dumps({"id": key, "n": n}) for key, n in values.items()
            ),
        )

    def keys(self, topic):
        return [line[4:] for line in self.call("keys", topic).splitlines() if line.startswith("key ")]
