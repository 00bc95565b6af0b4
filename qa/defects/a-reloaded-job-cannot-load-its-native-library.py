#!/usr/bin/env python3
"""A job loads a native library in a static initializer. One poison record makes the process load the job afresh, and the JVM lets only one class loader
have a library. So automatic quarantine, which worked for this job before, can never finish."""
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
    for command in (["javac", "-g", "-cp", ":".join([*api, *classpath]), "-d", f"{folder}/classes", *(f"{folder}/src/{name}.java" for name in sources)],
                    ["jar", "cf", path, "-C", f"{folder}/classes", "."]):
        if subprocess.run(command).returncode:
            broken(command)
    return path


def said(done):
    return f"exit {done.returncode}: " + " ".join(done.stderr.split())[-500:]


import zipfile
home = os.path.dirname(SCRIPT)
jars = [it for lib in ("lib", "dist/target/deltaforge/lib") for it in glob.glob(f"{home}/{lib}/*/zstd-jni-*.jar")] or broken("no native library to borrow")
with zipfile.ZipFile(jars[0]) as z:
    arch = {"x86_64": "amd64"}.get(os.uname().machine, os.uname().machine)
    open("libmodel.so", "wb").write(z.read(next(n for n in z.namelist() if n.startswith(f"linux/{arch}/") and n.endswith(".so"))))
JOB = jar("job.jar", {"com/acme/Scores": """public class Scores implements Job {
  record Doc(long id, String text) {}
  static class Model { static { System.load("%s/libmodel.so"); } static String score(String text) { return "" + Integer.parseInt(text); } }
  public void define(Pipeline p) { p.output("scores", p.input(Input.of("docs", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), Model.score(d.text()))), "id"); } }""" % WORK})
df("init", "store", "--pipeline", "com.acme.Scores", "--jar", JOB, "--partitions", "2")
df("submit", "store", write("a.jsonl", [dict(id=n, text=str(n)) for n in range(20)]))
df("run", "store", "--on-poison", "quarantine")
if len(rows("store", "scores")) != 20:
    broken("control")
df("submit", "store", write("b.jsonl", [dict(id=n, text="x" if n == 30 else str(n)) for n in range(20, 40)]))
runs = [attempt("run", "store", "--on-poison", "quarantine", timeout=300) for _ in range(2)]
count = len(rows("store", "scores"))
verdict(count != 39, f"{count} of 39 sound records are published after two runs; " + said(runs[-1]))
