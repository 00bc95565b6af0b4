#!/usr/bin/env python3
"""A server is paused for longer than its ZooKeeper session while, as the new leader, it starts its Spark application. It is elected again, and starts a second one
beside the first. The two wreck each other, and the server publishes nothing until it is restarted.
The control has the same pause once the application is up. Where in the start the pause falls decides the outcome, so several moments are tried."""
from common import *
import http.client, signal, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2"
os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
PATIENCE = 100


def free_port():
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        return free.getsockname()[1]


def until(seconds, test):
    end = time.time() + seconds
    while time.time() < end:
        if test():
            return True
        time.sleep(0.01)


def ask(port, method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    try:
        connection.request(method, path, body)
        answer = connection.getresponse()
        return json.loads(answer.read()) if answer.status == 200 else None
    except (OSError, http.client.HTTPException):
        time.sleep(0.2)
    finally:
        connection.close()


home, zookeeper_port = os.path.dirname(SCRIPT), free_port()
jars = ":".join(jar for lib in ("lib", "dist/target/deltaforge/lib") for part in ("core", "hdfs", "spark") for jar in glob.glob(f"{home}/{lib}/{part}/*.jar"))
with open("zoo.cfg", "w") as out:
    out.write(f"dataDir={WORK}/zk\nclientPort={zookeeper_port}\nclientPortAddress=127.0.0.1\nadmin.enableServer=false\ntickTime=500\n")
zookeeper = subprocess.Popen(["java", "-Xmx200m", "-cp", jars, "org.apache.zookeeper.server.ZooKeeperServerMain", "zoo.cfg"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(lambda: (zookeeper.kill(), zookeeper.wait()))


def threads(process):
    names = []
    for path in glob.glob(f"/proc/{process.pid}/task/*/comm"):
        try:
            names.append(open(path).read())
        except OSError:
            pass
    return "".join(names)


def trial(store, delay):
    """Returns whether a batch is published after the pause. Without a delay, the pause comes after the first version."""
    def serve():
        port = free_port()
        servers.append(subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "now", "--zookeeper", f"127.0.0.1:{zookeeper_port}", "--spark", "local[2]"],
                                        stdout=open(f"{store}.log", "a"), stderr=subprocess.STDOUT))
        return port
    def publishes(n, seconds):
        until(60, lambda: ask(port, "PUT", f"/v1/inputs/crawl/batches/b{n}", json.dumps(dict(url=f"http://site.com/{n}", html="text")))) or broken("a batch was not accepted")
        def done():
            status = ask(port, "GET", "/v1/status")
            time.sleep(0.2)
            return status and status["input_version"] == status["accepted"]
        return until(seconds, done)
    servers = []
    df("init", store, "--pipeline", "webindex", "--partitions", "2")
    try:
        port = serve()
        if delay is None:
            publishes(0, PATIENCE) or broken("no first version")
        else:
            until(120, lambda: "spark-listener" in threads(servers[0]) or "dispatcher-" in threads(servers[0])) or broken("Spark did not begin to start")
            time.sleep(delay)
        servers[0].send_signal(signal.SIGSTOP); time.sleep(6); servers[0].send_signal(signal.SIGCONT)
        return publishes(1, PATIENCE)
    finally:
        for server in servers:
            server.kill(); server.wait()


if not trial("control", None):
    broken("the control")
for n, delay in enumerate([0, 0.3, 0.6, 0.1, 1, 0.2, 0.4, 0, 0.8, 0.5]):
    if not trial(f"store{n}", delay):
        verdict(True, f"try {n + 1}: {PATIENCE} s after a pause of 6 s, the batch is not published. " + "".join([line[24:200] for line in open(f"store{n}.log") if "A run failed" in line][-1:]))
verdict(False, "the server published after each pause")
