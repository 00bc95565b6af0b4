#!/usr/bin/env python3
"""A small batch has one record whose map takes a few seconds. Its Spark executor is killed from outside three times in a row, as by a node that keeps
evicting it. With --on-poison quarantine the record, which is sound, is then quarantined without another try: the run exits 0, and the record's
rows are missing until somebody releases it. In the control the executor is killed twice."""
from common import *
import random, signal, socket, time

def shipped(pattern, folder="core"):
    home = os.path.dirname(SCRIPT)
    return [path for lib in ("lib", "dist/target/deltaforge/lib") for path in glob.glob(f"{home}/{lib}/{folder}/{pattern}")] or broken("no", pattern)

def free_port():
    for port in random.sample(range(27000, 28000), 200):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                return port
    broken("no free port")

def start(command, port, **options):
    process = subprocess.Popen(command, stdout=open(f"{WORK}/{port}.log", "w"), stderr=subprocess.STDOUT, start_new_session=True, **options)
    atexit.register(lambda: process.poll() is None and (os.killpg(process.pid, signal.SIGKILL), process.wait()))
    for _ in range(450):
        with socket.socket() as probe:
            if not probe.connect_ex(("127.0.0.1", port)):
                return
        time.sleep(0.2)
    broken(command[:2], open(f"{WORK}/{port}.log").read()[-2000:])

JAR = build("Pages", """record Page(String url, int millis) {}
  public void define(Pipeline p) {
    p.output("pages", p.input(Input.of("crawl", Page.class, "url")).map(Page.class, page -> {
      try {
        if (page.millis() > 0) dev.deltaforge.guard.Outside.createFile("%s/mapping-" + ProcessHandle.current().pid());  // Only so that the script knows when.
        Thread.sleep(page.millis());
      } catch (Exception e) { throw new IllegalStateException(e); }
      return page; }), "url");
  }""" % WORK)
os.makedirs("spark/jars")
open("spark/RELEASE", "w").close()
os.environ.pop("SPARK_HOME", None)
os.environ.update(SPARK_LOCAL_IP="127.0.0.1", DELTAFORGE_JAVA_OPTS="-Xmx1g -XX:TieredStopAtLevel=1 -Dspark.executor.memory=1g -Dspark.ui.enabled=false")
libraries = ":".join(os.path.dirname(shipped("*.jar", folder)[0]) + "/*" for folder in ("core", "spark"))
JAVA = ["java", "@" + shipped("jvm.options", "spark")[0], "-Xmx256m", "-XX:TieredStopAtLevel=1", "-Dspark.master.rest.enabled=false", "-cp", libraries]
port = free_port()
MASTER = f"spark://127.0.0.1:{port}"
start([*JAVA, "org.apache.spark.deploy.master.Master", "--host", "127.0.0.1", "--port", str(port), "--webui-port", str(free_port())], port)
port = free_port()
start([*JAVA, "org.apache.spark.deploy.worker.Worker", "--host", "127.0.0.1", "--port", str(port), "--webui-port", str(free_port()), "--cores", "1", "--memory", "2g",
       "-d", f"{WORK}/worker", MASTER], port,
      env={**os.environ, "SPARK_HOME": f"{WORK}/spark", "SPARK_SCALA_VERSION": "2.13", "SPARK_DIST_CLASSPATH": libraries, "SPARK_LOCAL_DIRS": f"{WORK}/local",
           "DELTAFORGE_CACHE_DIR": f"{WORK}/cache", "JAVA_TOOL_OPTIONS": "-Duser.language=en -Duser.country=US -Dfile.encoding=UTF-8"})

def after_kills(name, kills):
    store = f"{WORK}/{name}"
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "1")
    df("submit", store, write("a.jsonl", [dict(url=f"old{i}", millis=0) for i in range(50)]))
    df("run", store)
    df("submit", store, write("a.jsonl", [dict(url="sound", millis=3000)]))
    for marker in glob.glob("mapping-*"):
        os.remove(marker)
    run = subprocess.Popen([SCRIPT, "run", store, "--spark", MASTER, "--on-poison", "quarantine"], stdout=subprocess.DEVNULL, stderr=open(name + ".log", "w"))
    atexit.register(run.kill)
    deadline = time.time() + 400
    while run.poll() is None and time.time() < deadline:
        for marker in glob.glob("mapping-*")[:kills]:
            os.remove(marker)
            os.kill(int(marker.split("-")[1]), signal.SIGKILL)
            kills -= 1
        time.sleep(0.1)
    if run.poll() is None or kills:
        broken("the run did not end, or not all kills were made:", open(name + ".log").read()[-1500:])
    return run.returncode, [(record["key"], record["reason"]) for record in json.loads(df("quarantined", store, "--json"))["records"]]

control = after_kills("control", 2)
if control != (0, []):
    broken("the control gave", control)
code, quarantined = after_kills("store", 3)
verdict(bool(quarantined), f"the run exits {code}, and has quarantined {quarantined}")
