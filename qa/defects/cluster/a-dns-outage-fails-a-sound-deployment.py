#!/usr/bin/env python3
"""A store is on hdfs://NAME:PORT. Executors restart while NAME does not resolve for half a minute, and a deployment is built meanwhile. It fails for good,
as "bad usage". The control restarts the executors with the name in place. Starts a whole cluster in namespaces of its own; about 3 minutes."""
from common import *
import http.client, signal, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
HOSTS = open("/etc/hosts").read()


def resolve(does):
    with open("hosts", "w") as out:
        out.write(HOSTS + "\n127.0.0.1 namenode.test\n" * does)


def call(method, path, body=None):
    c = http.client.HTTPConnection("127.0.0.1:8300", timeout=120)
    try:
        c.request(method, path, body); r = c.getresponse()
        return r.status, r.read().decode()
    except OSError:
        return None, ""


def until(seconds, condition):
    return any(condition() or time.sleep(.5) for _ in range(2 * seconds))


resolve(True)
subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"]).returncode and broken("mount")  # Only in this namespace.
jar = os.path.abspath(build("Items", """public record Item(String id, int n) {}
  public void define(Pipeline p) { int times = p.parameters().integer("times", 1);
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, i -> new Item(i.id(), i.n() * times)), "id"); }"""))
df("cluster", "up", "c", "--wait", "300", "--every", "off", "--partitions", "2", "--set", "spark.executor.memory=768m", "--jvm", "server=-Xmx512m -XX:TieredStopAtLevel=1", "--jvm", "executor=-XX:TieredStopAtLevel=1")
for line in df("cluster", "env", "c").splitlines():
    name, value = line.removeprefix("export ").split("=", 1)
    os.environ[name] = value.strip("'")
processes = lambda role: [p for p in json.loads(attempt("cluster", "status", "c", "--json").stdout)["processes"] if p["role"] == role and p.get("pid")]
port = next(p["ports"]["rpc"] for p in processes("namenode") if p["state"] == "active")
for p in processes("server"):  # The cluster stands in for a team's own HDFS and Spark.
    os.kill(p["pid"], signal.SIGTERM)
df("init", f"hdfs://namenode.test:{port}/items", "--pipeline", "Items", "--jar", jar, "--partitions", "4")
subprocess.Popen([SCRIPT, "serve", f"hdfs://namenode.test:{port}/items", "--spark", os.environ["DELTAFORGE_SPARK"], "--port", "8300", "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
until(120, lambda: call("PUT", "/v1/inputs/items/batches/first", "\n".join(json.dumps(dict(id=f"i{n}", n=n)) for n in range(50)))[0] == 200) or broken("no server")
until(3, lambda: call("POST", "/v1/runs")[0] == 200) or broken("no first version")
newest = lambda: json.loads(call("GET", "/v1/deployments")[1])["deployments"][0]


def deploy(times, has_outage):
    executors = subprocess.run(["pgrep", "-f", "CoarseGrainedExecutorBackend"], capture_output=True, text=True).stdout.split() or broken("no executor")  # Of this namespace.
    resolve(not has_outage)
    for pid in executors:
        os.kill(int(pid), signal.SIGKILL)
    time.sleep(8)
    df("deploy", f"hdfs://127.0.0.1:{port}/items", "--jar", jar, "--param", f"times={times}")
    until(20, lambda: newest()["state"] != "building")
    resolve(True)
    until(120, lambda: newest()["state"] != "building")
    print("outage" if has_outage else "control", newest()["state"], newest().get("failure"), flush=True)
    return newest()


deploy(2, False)["state"] == "live" or broken("the control")
last = deploy(3, True)
verdict(last["state"] != "live", f"after the outage of the name, the deployment is {last['state']}: {last.get('failure')}")
