#!/usr/bin/env python3
"""A job has a model of 40 MB in a static field, and a static pool with one daemon thread, to give its parser a time limit. Each record that throws makes
the process load the job afresh, and the thread of each copy keeps that copy's model for ever. So thirty such records exhaust a heap of 1 GB.
The control is the same job and batch, without the thread."""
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


def trial(call):
    job = jar(tempfile.mkdtemp(dir=WORK) + "/job.jar", {"com/acme/Parse": """import java.util.concurrent.*; public class Parse implements Job {
      record Doc(long id, String text) {}
      static class Model {
        static final byte[][] WEIGHTS = new byte[400][100_000];
        static final ExecutorService POOL = Executors.newFixedThreadPool(1, work -> { Thread t = new Thread(work); t.setDaemon(true); return t; });
        static String parse(String text) { return "" + (Integer.parseInt(text) + WEIGHTS[0][0]); }
        static String timed(String text) { return CompletableFuture.supplyAsync(() -> parse(text), POOL).orTimeout(100, TimeUnit.SECONDS).join(); } }
      public void define(Pipeline p) { p.output("docs", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), Model.%s(d.text()))), "id"); } }""" % call})
    store = tempfile.mkdtemp(dir=WORK) + "/store"
    df("init", store, "--pipeline", "com.acme.Parse", "--jar", job, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(id=n, text="x" if n % 3 == 0 else str(n)) for n in range(90)]))
    done = attempt("run", store, "--on-poison", "quarantine", timeout=240)
    return None if not done.returncode and len(rows(store, "docs")) == 60 else said(done)


if harm := trial("parse"):
    broken("the control:", harm)
harm = trial("timed")
verdict(bool(harm), harm or "60 sound records were published")
