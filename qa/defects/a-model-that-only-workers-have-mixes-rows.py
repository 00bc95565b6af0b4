#!/usr/bin/env python3
"""A step loads its model from a file that only the workers have. The file is edited, and the next run on Spark mixes rows of both models."""
from common import *
def shipped(pattern, folder="core"):
    home = os.path.dirname(SCRIPT)
    return [path for lib in ("lib", "dist/target/deltaforge/lib") for path in glob.glob(f"{home}/{lib}/{folder}/{pattern}")] or broken("no", pattern)


def free_port():
    import random, socket
    for port in random.sample(range(27000, 28000), 200):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                return port
    broken("no free port")


def start(command, port, **options):
    """Starts a process that ends with this script, and waits until it listens."""
    import signal, socket, time
    process = subprocess.Popen(command, stdout=open(f"{WORK}/{port}.log", "w"), stderr=subprocess.STDOUT, start_new_session=True, **options)

    def stop():
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    atexit.register(stop)
    for _ in range(450):
        with socket.socket() as probe:
            if not probe.connect_ex(("127.0.0.1", port)):
                return stop
        if process.poll() is not None:
            break
        time.sleep(0.2)
    broken(command[:2], open(f"{WORK}/{port}.log").read()[-2000:])


os.makedirs("spark/jars")
open("spark/RELEASE", "w").close()
os.environ.pop("SPARK_HOME", None)
os.environ.update(SPARK_LOCAL_IP="127.0.0.1", DELTAFORGE_JAVA_OPTS="-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Dspark.executor.memory=1g -Dspark.ui.enabled=false")
libraries = ":".join(os.path.dirname(shipped("*.jar", folder)[0]) + "/*" for folder in ("core", "spark"))
JAVA = ["java", "@" + shipped("jvm.options", "spark")[0], "-Xmx256m", "-XX:TieredStopAtLevel=1", "-Dspark.master.rest.enabled=false", "-cp", libraries]
port = free_port()
master = f"spark://127.0.0.1:{port}"
start([*JAVA, "org.apache.spark.deploy.master.Master", "--host", "127.0.0.1", "--port", str(port), "--webui-port", str(free_port())], port)
port = free_port()
start([*JAVA, "org.apache.spark.deploy.worker.Worker", "--host", "127.0.0.1", "--port", str(port), "--webui-port", str(free_port()), "--cores", "1", "--memory", "2g", "-d", f"{WORK}/worker", master], port,
      env={**os.environ, "SPARK_HOME": f"{WORK}/spark", "SPARK_SCALA_VERSION": "2.13", "SPARK_DIST_CLASSPATH": libraries, "SPARK_LOCAL_DIRS": f"{WORK}/local", "DELTAFORGE_CACHE_DIR": f"{WORK}/cache"})
# An executor works two folders below its worker's, so the driver finds nothing by this name.
job = build("Mine", """record Page(long id, String text) {}
  static class Model { static final String WORD; static {
    try { WORD = java.nio.file.Files.readString(java.nio.file.Path.of("../../model.txt")); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Page.class, "id")).map(Page.class, x -> new Page(x.id(), Model.WORD)), "id"); }""", "mine.jar")
store = f"{WORK}/store"
df("init", store, "--pipeline", "Mine", "--jar", job, "--partitions", "1")
for n, word in enumerate(["old", "old", "new"]):
    with open(f"{WORK}/worker/model.txt", "w") as out:
        out.write(word)
    df("submit", store, write("a.jsonl", [dict(id=n, text="")]))
    done = attempt("run", store, "--spark", master, "--mode", "incremental", "--json", timeout=400)
    if n < 2 and (done.returncode or (n and "incremental run was asked" not in done.stdout)):
        broken("control:", done.stdout, done.stderr)
got = [row["text"] for row in rows(store, "out")]
verdict(got != ["new"] * 3, f"the file says 'new', and the rows are {got}")
