#!/usr/bin/env python3
"""A stopped store on HDFS is saved with `hdfs dfs -get`, publishes one more version, and is lost. The local copy does not know HDFS's kind of mark, so it
gives that number to another version. The control is the same copy made with `hdfs dfs -cp`, which jumps. Needs unshare."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
atexit.register(attempt, "cluster", "down", "c")
df("cluster", "up", "c", "--wait", "300", "--workers", "1", "--every", "off", "--partitions", "2", "--set", "spark.executor.memory=1g",
   "--jvm", "server=-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1", "--jvm", "namenode=-Xmx512m")
for line in df("cluster", "env", "c").splitlines():
    name, value = line.removeprefix("export ").split("=", 1)
    os.environ[name] = value.strip("'")
HOME = os.path.dirname(SCRIPT)
LIB = next(lib for lib in (f"{HOME}/lib", f"{HOME}/dist/target/deltaforge/lib") if os.path.isdir(f"{lib}/hdfs"))

def dfs(*args):
    done = subprocess.run(["java", "-Xmx300m", "-cp", f"{os.environ['HADOOP_CONF_DIR']}:{LIB}/hdfs/*:{LIB}/core/*:{LIB}/shaded/*:{LIB}/spark/*",
                           "org.apache.hadoop.fs.FsShell", *args], capture_output=True, text=True)
    if done.returncode:
        broken(args, done.stderr[-1500:])

def publish(store, id):
    df("submit", store, write("a.jsonl", [dict(id=id)]))
    return json.loads(df("run", store, "--json"))["version"]

build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
STORE = "hdfs://deltaforge/mine"
df("init", STORE, "--pipeline", "Items", "--jar", "job.jar", "--partitions", "1")
publish(STORE, "a")
dfs("-cp", STORE, STORE + "-copy")
dfs("-get", STORE, f"file://{WORK}/local")
seen = publish(STORE, "only-in-the-original")
if publish(STORE + "-copy", "b") == seen:
    broken("the control did not jump")
again, then = publish("local", "b"), publish("local", "c")
changes = attempt("changes", "local", "items", "--from", str(seen), "--to", str(then))
verdict(again == seen or changes.returncode == 0,
        f"the original published version {seen}, and the local copy {again}; a follower's changes since {seen}: exit {changes.returncode}, {changes.stdout.strip()}")
