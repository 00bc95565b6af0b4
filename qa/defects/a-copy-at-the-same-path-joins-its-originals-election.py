#!/usr/bin/env python3
"""A backup is served on another machine, or in a container, at the same path as its original and with the same ZooKeeper, as when a restore is rehearsed with the
production settings. The election is named by the store's id, secret and path, so both share it: `POST /v1/runs` at the copy is carried out on the original, and answers 200
although the copy's batch is not published. The other machine is a mount namespace, which needs root. In the control the copy has another path."""
from common import *
import http.client, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"


def free_port():
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        return free.getsockname()[1]


def start(*command):
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


def ask(port, method, path, body=None):
    try:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request(method, path, body)
        return connection.getresponse().status
    except OSError:
        return 0


def serve(folder, seen_as):
    """Serves FOLDER on a "machine" that has it at SEEN_AS."""
    port = free_port()
    os.makedirs(seen_as, exist_ok=True)
    process = start("unshare", "--mount", "sh", "-ec", 'mount --bind "$1" "$2"; shift 2; exec "$@"', "sh", folder, seen_as,
                    SCRIPT, "serve", seen_as, "--port", str(port), "--every", "off", "--zookeeper", f"127.0.0.1:{ZK}")
    for _ in range(600):
        if ask(port, "GET", "/healthz") == 200 or process.poll() is not None:
            break
        time.sleep(0.1)
    return process, port


home = os.path.dirname(SCRIPT)
jars = ":".join(jar for lib in ("lib", "dist/target/deltaforge/lib") for part in ("core", "hdfs", "spark") for jar in glob.glob(f"{home}/{lib}/{part}/*.jar"))
ZK = free_port()
open("zoo.cfg", "w").write(f"dataDir={WORK}/zk\nclientPort={ZK}\nclientPortAddress=127.0.0.1\nadmin.enableServer=false\ntickTime=500\n")
start("java", "-Xmx200m", "-cp", jars, "org.apache.zookeeper.server.ZooKeeperServerMain", "zoo.cfg")
df("init", "original", "--pipeline", "webindex", "--partitions", "2")
df("submit", "original", write("a.jsonl", [dict(url="http://site.com/", html="text")]))
if ask(serve("original", f"{WORK}/srv/store")[1], "POST", "/v1/runs") != 200:
    broken("the original does not run")


def run_of_a_copy(copy, path):
    df("backup", "original", copy)
    process, port = serve(copy, path)
    ask(port, "PUT", "/v1/inputs/crawl/batches/new", json.dumps(dict(url="http://new.com/", html="text")))
    status = ask(port, "POST", "/v1/runs")
    process.kill()
    return status, "new.com" in df("get", copy, "domains")


if run_of_a_copy("control", f"{WORK}/srv/other") != (200, True):
    broken("the control")
status, published = run_of_a_copy("copy", f"{WORK}/srv/store")
verdict(status == 200 and not published, f"POST /v1/runs at the copy answered {status}; its batch is published: {published}")
