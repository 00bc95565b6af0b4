#!/usr/bin/env python3
"""On first use a step lays all environment variables over its defaults, by the names of a sorted copy. Its rows depend only on MY_WORD, which nobody sets.
Each worker has its own INVOCATION_ID, as under systemd. Every run on two workers fails. The control takes the names from System.getenv() itself."""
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
for worker in (1, 2):
    port = free_port()
    start([*JAVA, "org.apache.spark.deploy.worker.Worker", "--host", "127.0.0.1", "--port", str(port), "--webui-port", str(free_port()), "--cores", "1", "--memory", "2g", "-d", f"{WORK}/worker{worker}", master], port,
          env={**os.environ, "INVOCATION_ID": str(worker), "SPARK_HOME": f"{WORK}/spark", "SPARK_SCALA_VERSION": "2.13", "SPARK_DIST_CLASSPATH": libraries, "SPARK_LOCAL_DIRS": f"{WORK}/local{worker}", "DELTAFORGE_CACHE_DIR": f"{WORK}/cache{worker}"})


def harm(name, overlay):
    job = build(name, """record Page(long id, String text) {}
      static class Conf { static final String WORD; static { Properties conf = new Properties(); conf.setProperty("MY_WORD", "default"); %s WORD = conf.getProperty("MY_WORD"); } }
      static Page work(Page x) { java.util.concurrent.locks.LockSupport.parkNanos(20_000_000); return new Page(x.id(), Conf.WORD); }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Page.class, "id")).map(Page.class, x -> work(x)), "id"); }""" % overlay, name + ".jar")
    store = f"{WORK}/{name}-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "8")
    for n in range(1):
        df("submit", store, write("a.jsonl", [dict(id=300 * n + i, text="") for i in range(300)]))
        done = attempt("run", store, "--spark", master, "--mode", "incremental", "--json", timeout=400)
        if done.returncode:
            return f"{name}: run {n + 1} fails: {done.stderr.strip().splitlines()[-1][:160]}"
    return ""


LOOP = "for (String name : %s.keySet()) conf.setProperty(name, System.getenv(name));"
if text := harm("Control", LOOP % "System.getenv()"):
    broken(text)
text = harm("Sorted", LOOP % "new TreeMap<>(System.getenv())")
verdict(text, text or "the job runs")
