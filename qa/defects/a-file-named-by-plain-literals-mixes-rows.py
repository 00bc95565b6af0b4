#!/usr/bin/env python3
"""A step reads a file on first use, and names it by literals alone. If the name has no dot, or has three parts, it is not compared, and a run after an edit mixes rows."""
from common import *
from concurrent.futures import ThreadPoolExecutor

OPTIONS = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["DELTAFORGE_JAVA_OPTS"] = OPTIONS
first, second = (write(f"{n}.jsonl", [dict(id=n, text="spam.com", at=1799179200000)]) for n in (1, 2))


def trial(name, members, expression, before, after, define=""):
    """Publishes two equal records in two runs. `before` and `after` are (the file's text, a JVM option, the time zone). Returns their rows."""
    home = f"{WORK}/{name}"
    os.makedirs(f"{home}/conf")
    job = build(name, ("""record Page(long id, String text, long at) {} record Note(long id, String text) {}
      static String read(java.nio.file.Path p) { try { return java.nio.file.Files.readString(p); } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } }
      """ + members + """
      public void define(Pipeline p) { """ + define + """
        p.output("notes", p.input(Input.of("pages", Page.class, "id")).map(Note.class, x -> new Note(x.id(), "" + """ + expression + """)), "id"); }""").replace("HOME", home), f"{name}.jar")
    store = f"{home}/store"
    for batch, (text, option, zone) in ((first, before), (second, after)):
        for file in ("model.txt", "stopwords", "conf/words.txt"):
            with open(f"{home}/{file}", "w") as out:
                out.write(text)
        env = dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{OPTIONS} {option}", TZ=zone)
        if batch == first:
            df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2", env=env)
        df("submit", store, batch, env=env)
        done = attempt("run", store, "--mode", "incremental", env=env, timeout=300)
        if done.returncode and batch == first:
            broken(name, done.stderr)
    got = [row["text"] for row in rows(store, "notes")]
    print(f"  {name}: second run exits {done.returncode}, rows {got}", flush=True)
    return got


def judge(control, *cases):
    got = trial(*control)
    if len(got) != 2 or len(set(got)) != 1:
        broken("control:", got)
    with ThreadPoolExecutor(2) as pool:
        mixed = [f"{case[0]} {got}" for case, got in zip(cases, pool.map(lambda case: trial(*case), cases)) if len(set(got)) > 1]
    verdict(bool(mixed), "one version has rows of two settings: " + "; ".join(mixed) if mixed else "no version mixes two values")


FILE = ("1", "", "UTC"), ("2", "", "UTC")
ZONE = ("1", "", "UTC"), ("1", "", "Asia/Tokyo")
PROPERTY = ("1", "-Dregion=eu", "UTC"), ("1", "-Dregion=us", "UTC")
HOLDER = "static class Holder { static final String TEXT = read(java.nio.file.Path.of(%s)); }"
judge(("Dotted", HOLDER % '"HOME", "model.txt"', "Holder.TEXT", *FILE),
      ("NoDot", HOLDER % '"HOME", "stopwords"', "Holder.TEXT", *FILE),
      ("ThreeParts", HOLDER % '"HOME", "conf", "words.txt"', "Holder.TEXT", *FILE))
