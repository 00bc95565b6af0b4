#!/usr/bin/env python3
"""`define` compiles a stylesheet that has a comment with the number of its process. The rows are the same everywhere, yet every run on Spark fails.
The control has a fixed comment."""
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


def failure(name, stamp):
    job = build(name, """record Page(long id, String text) {}
      static <T> T sure(java.util.concurrent.Callable<T> it) { try { return it.call(); } catch (Exception e) { throw new IllegalStateException(e); } }
      static javax.xml.transform.Source source(String text) { return new javax.xml.transform.stream.StreamSource(new java.io.StringReader(text)); }
      public void define(Pipeline p) {
        String text = "<!-- made by " + %s + " --><a xmlns:xsl='http://www.w3.org/1999/XSL/Transform' xsl:version='1.0'>" + System.getProperty("word", "x") + "</a>";
        var sheet = sure(() -> javax.xml.transform.TransformerFactory.newInstance().newTemplates(source(text)));
        p.output("out", p.input(Input.of("pages", Page.class, "id")).map(Page.class, x -> new Page(x.id(), sure(() -> { var out = new java.io.StringWriter();
          sheet.newTransformer().transform(source("<a/>"), new javax.xml.transform.stream.StreamResult(out)); return out.toString(); }))), "id"); }""" % stamp, name + ".jar")
    store = f"{WORK}/{name}-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "1")
    df("submit", store, batch)
    done = attempt("run", store, "--spark", master, timeout=400)
    return done.stderr[done.stderr.find("deltaforge:"):][:200] if done.returncode else ""


if text := failure("Control", "1"):
    broken("control", text)
text = failure("Case", "ProcessHandle.current().pid()")
verdict(bool(text), text or "it runs on Spark")
