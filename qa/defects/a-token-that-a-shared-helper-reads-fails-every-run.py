#!/usr/bin/env python3
"""A helper looks a name up in a constant map and reads that file. It keeps nothing. A step uses it for a dictionary, and a costly map's function for this machine's token.
Every run on two Spark workers fails. In the control all machines have the same token. A relative path stands for a file that each machine has for itself."""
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
          env={**os.environ, "SPARK_HOME": f"{WORK}/spark", "SPARK_SCALA_VERSION": "2.13", "SPARK_DIST_CLASSPATH": libraries, "SPARK_LOCAL_DIRS": f"{WORK}/local{worker}", "DELTAFORGE_CACHE_DIR": f"{WORK}/cache{worker}"})

os.makedirs("server/a/b")
os.chdir("server/a/b")
write(WORK + "/dict", ["words"])
job = build("Asks", """record Doc(long id, String text) {}
  static final Map<String, String> FILES = Map.of("token", "../../TOKEN", "words", "DICT");
  static String file(String name) { try { return java.nio.file.Files.readString(java.nio.file.Path.of(name.equals("words") ? "%s" : "", FILES.get(name).toLowerCase(Locale.ROOT))); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
  static String ask(String text) { java.util.concurrent.locks.LockSupport.parkNanos(50_000_000); if (file("token").isEmpty()) throw new IllegalStateException("401"); return text + "!"; }
  public void define(Pipeline p) {
    var ask = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, text -> ask(text)).version("1");
    var in = p.input(Input.of("in", Doc.class, "id"));
    p.output("asked", in.costlyMap(ask, Doc::text, Doc.class, (d, text) -> new Doc(d.id(), text)), "id");
    p.output("known", in.filter(d -> file("words").contains(d.text())), "id"); }""" % WORK)


def harm(name, differs):
    for machine in ("server", "worker1", "worker2"):
        write(f"{WORK}/{machine}/token", [machine if differs else "shared"])
    store = f"{WORK}/{name}"
    df("init", store, "--pipeline", "Asks", "--jar", job, "--partitions", "8")
    df("submit", store, write("a.jsonl", [dict(id=i, text=str(i)) for i in range(600)]))
    done = attempt("run", store, "--spark", master, timeout=400)
    return done.returncode and done.stderr.strip().splitlines()[-1][:200]


if text := harm("control", False):
    broken(text)
text = harm("store", True)
verdict(text, text or "the job runs")
