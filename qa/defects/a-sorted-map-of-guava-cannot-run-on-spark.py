#!/usr/bin/env python3
"""A step reads a static final ImmutableSortedMap.of("a", "b"). Every run on Spark fails: "has another value than on the server". The control has an ImmutableMap."""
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
batch = write("a.jsonl", [dict(id=1, text="the cat")])


guava = [(sorted(glob.glob(os.path.expanduser(f"~/.m2/repository/com/google/guava/{it}"))) or broken("no Guava"))[-1] for it in ("guava/33.*-jre/*jre.jar", "failureaccess/1.*/*.jar")]


def failure(name, kind):
    job = build(name, """record Page(long id, String text) {}
      static final Map<String, String> NAMES = com.google.common.collect.%s.of("a", "b");
      // Executors compare objects only if the job's class can read a file.
      static String read(java.nio.file.Path file) throws java.io.IOException { return java.nio.file.Files.readString(file); }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("pages", Page.class, "id")).map(Page.class, x -> new Page(x.id(), NAMES.get("a"))), "id"); }""" % kind, name + ".jar", guava[:1])
    store = f"{WORK}/{name}-store"
    df("init", store, "--pipeline", name, "--jar", job, "--jar", guava[0], "--jar", guava[1], "--partitions", "1")
    df("submit", store, batch)
    done = attempt("run", store, "--spark", master, timeout=400)
    return done.stderr[done.stderr.find("deltaforge:"):][:200] if done.returncode else ""


if text := failure("Control", "ImmutableMap"):
    broken("control", text)
text = failure("Case", "ImmutableSortedMap")
verdict(bool(text), text or "it runs on Spark")
