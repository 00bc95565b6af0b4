#!/usr/bin/env python3
"""The kernel kills three workers on one large record, as a container's memory limit does. The operator lifts the limit. But no run tries the record again:
for a day each one fails at once, and blames it."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=3"


def jar(path, sources, classpath=(), resources={}):
    """Compiles {"a/b/Name": source} into a jar."""
    folder, home = tempfile.mkdtemp(dir=WORK), os.path.dirname(SCRIPT)
    api = [it for lib in ("lib", "dist/target/deltaforge/lib") for it in glob.glob(f"{home}/{lib}/core/deltaforge-api-*.jar")]
    imports = "import dev.deltaforge.api.*; import dev.deltaforge.api.input.*; import java.util.*; import java.nio.file.*;"
    files = {f"src/{name}.java": f"package {os.path.dirname(name).replace('/', '.')}; {imports} {text}" for name, text in sources.items()}
    files.update({f"classes/{name}": text for name, text in resources.items()})
    for name, text in files.items():
        os.makedirs(os.path.dirname(f"{folder}/{name}"), exist_ok=True)
        with open(f"{folder}/{name}", "w") as out:
            out.write(text)
    for command in (["javac", "-g", "-cp", ":".join([*api, *classpath]), "-d", f"{folder}/classes", OUTSIDE, *(f"{folder}/src/{name}.java" for name in sources)],
                    ["jar", "cf", path, "-C", f"{folder}/classes", "."]):
        if subprocess.run(command).returncode:
            broken(command)
    return path


def said(done):
    return f"exit {done.returncode}: " + " ".join(done.stderr.split())[-500:]


import signal, time
JOB = jar("job.jar", {"com/acme/Big": """public class Big implements Job {
  record Doc(long id, String text) {}
  static Doc work(Doc d) { if (d.text().equals("large")) try { dev.deltaforge.guard.Outside.write("%s/peak", "" + ProcessHandle.current().pid()); Thread.sleep(2000); }
    catch (Exception e) { throw new IllegalStateException(e); } return d; }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("docs", Doc.class, "id")).map(Doc.class, Big::work), "id"); } }""" % WORK})
os.mkdir("tmp")
os.environ["DELTAFORGE_JAVA_OPTS"] += f" -Djava.io.tmpdir={WORK}/tmp"
df("init", "store", "--pipeline", "com.acme.Big", "--jar", JOB, "--partitions", "2")
df("submit", "store", write("a.jsonl", [dict(id=0, text="large")]))
df("run", "store")  # The control: with no limit, such a record is mapped.
df("submit", "store", write("b.jsonl", [dict(id=1, text="large"), dict(id=2, text="small")]))
run = subprocess.Popen([SCRIPT, "run", "store"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
os.remove("peak")
for _ in range(3):
    while run.poll() is None and not (os.path.exists("peak") and os.path.getsize("peak")):
        time.sleep(0.02)
    if run.poll() is not None:
        broken("the run did not reach the record")
    worker = int(open("peak").read())
    os.remove("peak")
    os.kill(worker, signal.SIGKILL)
if "died each time" not in run.communicate()[1]:
    broken("the record was not blamed")
runs = [attempt("run", "store", *more, timeout=300) for more in ((), (), ("--mode", "full"))]
verdict(len(rows("store", "out")) != 3, f"with the fault gone, three runs ended with {[it.returncode for it in runs]}; " + said(runs[-1]))
