#!/usr/bin/env python3
"""A job binds a port and locks a file on first use, and has a thread, a shutdown hook, an MBean and a security provider. A poison record has it loaded afresh,
and the new classes cannot get what the old ones hold. It is tried in one process, and on Spark."""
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
job = build("Mine", """record Doc(long id, String text) {}
  public interface GaugeMBean { int getSize(); }
  public static class Gauge implements GaugeMBean { public int getSize() { return 0; } }
  static java.nio.channels.FileChannel db;
  static synchronized Doc parse(Doc doc) {
    try {
      if (db == null) {
        var socket = new java.net.ServerSocket(%d);
        Thread serving = new Thread(() -> { try { while (true) socket.accept().close(); } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } });
        serving.setDaemon(true);
        serving.start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {}));
        java.lang.management.ManagementFactory.getPlatformMBeanServer().registerMBean(new Gauge(), new javax.management.ObjectName("mine:type=Gauge"));
        java.security.Security.addProvider(new java.security.Provider("Mine", "1", "") {});
        db = new java.io.RandomAccessFile("%s/db", "rw").getChannel();
        db.lock();
      }
      return new Doc(doc.id(), "" + (Integer.parseInt(doc.text()) + db.size()));
    } catch (java.io.IOException | javax.management.JMException e) { throw new IllegalStateException(e); } }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, Mine::parse), "id"); }""" % (free_port(), WORK), "mine.jar")


def trial(poison, *where):
    store = tempfile.mkdtemp(dir=WORK) + "/store"
    df("init", store, "--pipeline", "Mine", "--jar", job, "--partitions", "4")
    df("submit", store, write("a.jsonl", [dict(id=n, text="x" if n >= 60 else str(n)) for n in range(60 + poison)]))
    done = attempt("run", store, "--on-poison", "quarantine", *where, timeout=400)
    count = 0 if done.returncode else len(rows(store, "out"))
    return "" if count == 60 else f"{count} of 60 sound records {' '.join(where)}: {done.stderr.strip()[-300:]}"


if harm := trial(0):
    broken("the control:", harm)
harms = [trial(6), trial(6, "--spark", master)]
verdict(any(harms), "; ".join(filter(None, harms)) or "only the poison records are missing")
