#!/usr/bin/env python3
"""A costly map's function reads a token for each call, through a helper that a step uses for another file. The helper keeps nothing, but has a parser in a static field.
The token is renewed while the run goes on, which fails. In the control the helper makes its parser for each call."""
import threading
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
write("labels", ["x"])
write("token", [0])


def renew():
    for n in range(1, 10**6):
        os.replace(write("next", [n]), "token")
        if ended.wait(1):
            return


def failure(name, parser):
    job = build(name, """record Doc(long id, String text) {}
      static class Parser { String parse(String text) { return text.strip(); } }
      static class Config { static final Parser PARSER = new Parser();
        static String read(String name) { try { return %s.parse(java.nio.file.Files.readString(java.nio.file.Path.of("%s", name))); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
      static String ask(String text) { String token = Config.read("token"); java.util.concurrent.locks.LockSupport.parkNanos(1_500_000_000L); return token.isEmpty() ? "" : "en"; }
      public void define(Pipeline p) {
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, text -> ask(text)).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), language + Config.read("labels"))), "id"); }""" % (parser, WORK), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        done = attempt("run", name + "-store", "--mode", "incremental", "--json")
        if done.returncode:
            return f"run {n + 1} fails: {(done.stdout + done.stderr).strip()[-400:]}"
    return "" if "incremental run was asked" in done.stdout else "the second run is a full one: " + done.stdout.split('"reason":"')[1].split('","')[0]


ended = threading.Event()
atexit.register(ended.set)
threading.Thread(target=renew, daemon=True).start()
if text := failure("Control", "new Parser()"):
    broken(text)
text = failure("Static", "PARSER")
verdict(text, text or "the runs are incremental")
