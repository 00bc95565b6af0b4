#!/usr/bin/env python3
"""A job has once run `uname`, as sqlite-jdbc and Hadoop do. While its server runs, the operator adds a word list, and later edits it. The job never writes a file.
The run after the edit is incremental, and mixes rows. In the control the job starts no program."""
from common import *
import signal, socket, time
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"


def trial(name, first):
    os.makedirs(name + "-words")
    job = build(name, """record Doc(long id, String text) {}
      static class Platform { static final int STATUS; static { try { STATUS = %s; } catch (Exception e) { throw new IllegalStateException(e); } } }
      static Doc look(Doc d) { try { return new Doc(d.id() + Platform.STATUS, java.nio.file.Files.readString(java.nio.file.Path.of("%s", d.text() + ".txt"))); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> look(d)), "id"); }""" % (first, f"{WORK}/{name}-words"), f"{name}.jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    url = f"http://127.0.0.1:{port}"
    server = subprocess.Popen([SCRIPT, "serve", name + "-store", "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    try:
        for _ in range(300):
            with socket.socket() as probe:
                if not probe.connect_ex(("127.0.0.1", port)):
                    break
            time.sleep(0.2)
        for n, (language, text) in enumerate([("en", "english"), ("fr", "old"), ("fr", "new")]):
            with open(f"{name}-words/{language}.txt", "w") as out:
                out.write(text)
            df("submit", url, write("a.jsonl", [dict(id=n, text=language)]))
            if attempt("run", url, "--mode", "incremental", timeout=200).returncode and n < 2:
                broken("a run")
        return [row["text"] for row in rows(url, "out") if row["id"]]
    finally:
        os.killpg(server.pid, signal.SIGKILL)
        server.wait()


if (got := trial("Control", "Integer.parseInt(\"0\")")) != ["new", "new"]:
    broken("control:", got)
got = trial("Uname", 'new ProcessBuilder("uname").start().waitFor()')
verdict(len(set(got)) > 1, f"one version has the French rows {got}")
