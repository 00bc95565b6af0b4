"""A store with one watched folder. Run the scripts with PYTHONPATH=CHECKOUT/qa/defects."""
import os
from common import WORK, attempt, broken, build, df, rows, write
import time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1"
JAR = build(
    "Copy",
    """public record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)


class Case:
    def __init__(self, name, *options):
        self.store, self.folder = name, f"{WORK}/{name}-files"
        os.makedirs(self.folder)
        df("init", name, "--pipeline", "Copy", "--jar", JAR, "--partitions", "1")
        df("source", "add", name, "in", "--from", self.folder, *options)

    def path(self, name):
        return f"{self.folder}/{name}"

    def put(self, name, when=None, **items):
        write(self.path(name), [{"id": k, "n": n} for k, n in items.items()])
        if when:
            os.utime(self.path(name), (when, when))
        time.sleep(0.03)

    def sync(self, *flags):
        """Returns the message of a stop, or else an empty text."""
        done = attempt("source", "sync", self.store, "in", *flags)
        print(
            self.store,
            "sync",
            *flags,
            "->",
            done.returncode,
            " ".join((done.stdout + done.stderr).split())[:230],
            flush=True,
        )
        return done.stderr if done.returncode else ""

    def take(self, *flags):
        if stop := self.sync(*flags):
            broken(stop)

    def published(self):
        df("run", self.store)
        return {row["id"]: row["n"] for row in rows(self.store, "items")}

    def rollback(self, to):
        df("rollback", self.store, "--to", str(to), "--confirm")
