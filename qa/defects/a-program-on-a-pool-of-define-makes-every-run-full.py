#!/usr/bin/env python3
"""No step starts a program. In one job a costly map does, through a pool whose threads were started as the job was defined. In the other a thread of `define` renews the costly map's token with one (as with kinit or gcloud). Each run is full, and says to "start it in a costly map or in define()".
In the control the costly map starts it on its own thread."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, members, step, ask=None, define=""):
    """Runs twice, with an edit of the file in between. Returns the second run's mode and reason, and the values."""
    costly = ask and '.costlyMap(dev.deltaforge.api.costly.CostlyMap.of("c", String.class, String.class, t -> sure(() -> %s)).version("1"), Doc::text, Doc.class, (d, a) -> d)' % ask
    job = build(name, """record Doc(long id, String text) {}
      static <T> T sure(java.util.concurrent.Callable<T> it) { try { return it.call(); } catch (Exception e) { throw new IllegalStateException(e); } }
      static java.nio.file.Path file(String name) { return java.nio.file.Path.of("%s", name + ".txt"); }
      static String read(String name) { return sure(() -> java.nio.file.Files.readString(file(name)).strip()); }
      static String cat() { return sure(() -> new String(new ProcessBuilder("cat", file("en").toString()).start().getInputStream().readAllBytes()).strip()); }
      %s
      public void define(Pipeline p) { %s
        p.output("out", p.input(Input.of("in", Doc.class, "id"))%s
          .map(Doc.class, d -> new Doc(d.id(), sure(() -> "" + %s))), "id"); }""" % (WORK, members, define, costly or "", step), name + ".jar")
    write("en.txt", [0])
    if (done := attempt("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")).returncode:
        return done.stderr.strip(), []
    for n in range(2):
        write("en.txt", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        said = df("run", name + "-store", "--mode", "incremental")
    return next(line.split(None, 1)[1] for line in said.splitlines() if line.split()[:1] == ["mode"]), sorted({row["text"] for row in rows(name + "-store", "out")})


DAEMONS = "static Thread daemon(Runnable it) { var thread = new Thread(it); thread.setDaemon(true); return thread; }"
POOL = DAEMONS + "static final java.util.concurrent.ExecutorService POOL = java.util.concurrent.Executors.newSingleThreadExecutor(it -> daemon(it));"
RENEW = DAEMONS + "static volatile String token = \"\";"
if not (seen := trial("Control", "", "1", "cat()"))[0].startswith("incremental"):
    broken("control", seen)
seen = [trial("Pool", POOL, "1", "POOL.submit(() -> cat()).get()", "sure(() -> POOL.submit(() -> 0).get());")[0],
        trial("Renew", RENEW, "1", "token", "java.util.concurrent.Executors.newSingleThreadScheduledExecutor(it -> daemon(it)).scheduleAtFixedRate(() -> token = cat(), 0, 200, java.util.concurrent.TimeUnit.MILLISECONDS);")[0]]
verdict(not all(it.startswith("incremental") for it in seen), seen)
