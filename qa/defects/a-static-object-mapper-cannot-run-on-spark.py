#!/usr/bin/env python3
"""A job binds JSON with a static ObjectMapper. Another has a Caffeine cache. Both size their tables by the number of processors, so if the executors have
another number than the driver, as `cluster up` gives them, every run fails: "On a worker, the static field ... has another value than on the server"."""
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
jackson = [shipped(f"jackson-{part}-2*.jar")[0] for part in ("annotations", "core", "databind")] + shipped("caffeine-*.jar")


def trial(name, members, expression, driver, executor):
    with open(f"{name}.java", "w") as out:
        out.write("""import dev.deltaforge.api.*; import dev.deltaforge.api.input.*; import com.fasterxml.jackson.databind.*;
          public class %s implements Job { public record Page(long id, String text) {} %s
            static String text(Page x) { try { return %s; } catch (Exception e) { throw new IllegalStateException(e); } }
            public void define(Pipeline p) {
              p.output("out", p.input(Input.of("pages", Page.class, "id")).map(Page.class, x -> new Page(x.id(), text(x))), "id"); } }""" % (name, members, expression))
    for command in (["javac", "-cp", ":".join(jackson + shipped("deltaforge-api-*.jar")), "-d", name, f"{name}.java"], ["jar", "cf", f"{name}.jar", "-C", name, "."]):
        if subprocess.run(command).returncode:
            broken(command)
    store = f"{WORK}/{name}-store"
    df("init", store, "--pipeline", name, *(word for jar in [f"{name}.jar", *jackson] for word in ("--jar", jar)), "--partitions", "1")
    df("submit", store, batch)
    options = os.environ["DELTAFORGE_JAVA_OPTS"] + f" -XX:ActiveProcessorCount={driver} -Dspark.executor.extraJavaOptions=-XX:ActiveProcessorCount={executor}"
    done = attempt("run", store, "--spark", master, timeout=400, env=dict(os.environ, DELTAFORGE_JAVA_OPTS=options))
    text = f"{name}: exit {done.returncode}, {done.stderr.strip().splitlines()[-1][:200]}" if done.returncode else ""
    print(" ", text or f"{name}: published {rows(store, 'out')}", flush=True)
    return text


MAPPER = "static final ObjectMapper JSON = new ObjectMapper();"
CACHE = "static final com.github.benmanes.caffeine.cache.Cache<String, String> CACHE = com.github.benmanes.caffeine.cache.Caffeine.newBuilder().maximumSize(100).build();"
if trial("Control", MAPPER + CACHE, "JSON.writeValueAsString(CACHE.get(x.text(), String::trim))", 4, 4):
    broken("control")
failed = [trial("Mapper", MAPPER, "JSON.writeValueAsString(x)", 8, 2), trial("Cached", CACHE, "CACHE.get(x.text(), String::trim)", 8, 4)]
verdict(any(failed), "; ".join(filter(None, failed)) or "the jobs run on Spark")
