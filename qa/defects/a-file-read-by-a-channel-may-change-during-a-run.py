#!/usr/bin/env python3
"""A step only reads a file, with FileChannel.open. The file is edited during a run, which must fail that run. It publishes rows of both contents instead.
The control reads it with Files.readString."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, reading):
    words = f"{WORK}/{name}.txt"
    job = build(name, """record Page(long id, String text) {}
      static String word() { try { var path = java.nio.file.Path.of("%s"); %s } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      static String slowWord() { String word = word(); System.err.println("HAS READ"); try { Thread.sleep(1500); } catch (InterruptedException e) { throw new IllegalStateException(e); } return word; }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Page.class, "id")).map(Page.class, x -> new Page(x.id(), slowWord())), "id"); }""" % (words, reading), name + ".jar")
    with open(words, "w") as out:
        out.write("old")
    df("init", name, "--pipeline", name, "--jar", job, "--partitions", "1")
    df("submit", name, write("a.jsonl", [dict(id=n, text="") for n in range(4)]))
    run = subprocess.Popen([SCRIPT, "run", name], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if not any("HAS READ" in line for line in run.stderr):
        broken("the step never ran")
    with open(words + ".new", "w") as out:
        out.write("new")
    os.rename(words + ".new", words)
    run.stderr.read()
    return [] if run.wait() else [row["text"] for row in rows(name, "out")]


if len(set(trial("Control", "return java.nio.file.Files.readString(path);"))) > 1:
    broken("the control")
got = trial("Mine", "try (var file = java.nio.channels.FileChannel.open(path)) { var bytes = java.nio.ByteBuffer.allocate(3); file.read(bytes); return new String(bytes.array()); }")
verdict(len(set(got)) > 1, f"one version has the rows {got}")
