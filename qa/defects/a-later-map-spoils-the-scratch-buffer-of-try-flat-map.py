#!/usr/bin/env python3
"""A function under `tryFlatMap` and the map behind it use one thread-local scratch buffer, and each resets it before
use, as docs/guides/api.md asks. 0.2.0 let the function end first. Now the later map runs inside the function's
second call, and spoils its buffer, if the results are objects of a plain class, or are records of over 4 MiB in all.
The run exits 0 with wrong rows. The control gives the later map a buffer of its own. If DELTAFORGE_0_2 is set, that
release must give the right rows too."""
import json
import os
import subprocess
from common import SCRIPT, broken, build, verdict, write

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
jar = build(
    "Paths",
    """
  record Page(long id, String path, int bytes) {} record Folder(long id, String name) {} record Part(long id, String name, byte[] content) {}
  static final class Prefix { final long id; final String text; Prefix(long id, String text) { this.id = id; this.text = text; } }
  static final ThreadLocal<StringBuilder> SCRATCH = ThreadLocal.withInitial(StringBuilder::new);
  static StringBuilder scratch() { StringBuilder buffer = SCRATCH.get(); buffer.setLength(0); return buffer; }
  static void prefixes(Page page, java.util.function.Consumer<String> out) {
    StringBuilder buffer = scratch();
    for (String part : page.path().split("/")) out.accept(buffer.append('/').append(part).toString());
  }
  public void define(Pipeline p) {
    boolean shares = p.parameters().flag("shares", false);
    java.util.function.UnaryOperator<String> quote = text -> (shares ? scratch() : new StringBuilder()).append('<').append(text).append('>').toString();
    Rows<Page> pages = p.input(Input.of("pages", Page.class, "id"));
    p.output("records", pages.<Part>tryFlatMap(Part.class, (page, out) -> prefixes(page, text -> out.accept(new Part(page.id(), text, new byte[page.bytes()]))))
        .results().map(Folder.class, it -> new Folder(it.id(), quote.apply(it.name()))), "id");
    p.output("objects", pages.<Prefix>tryFlatMap(Prefix.class, (page, out) -> prefixes(page, text -> out.accept(new Prefix(page.id(), text))))
        .results().map(Folder.class, it -> new Folder(it.id, quote.apply(it.text))), "id");
  }""",  # noqa: E501
)
WANTED = sorted(["</a>", "</a/b>", "</a/b/c>"])
write("pages.jsonl", [dict(id=1, path="a/b/c", bytes=10), dict(id=2, path="a/b/c", bytes=2_000_000)])


def wrong_rows(command, store, shares):
    """Returns None if the run stops."""
    call = lambda *args: subprocess.run([command, *args], capture_output=True, text=True)  # noqa: E731
    for args in (
        ["init", store, "--pipeline", "Paths", "--jar", jar, "--partitions", "2", "--param", f"shares={shares}"],
        ["submit", store, "pages.jsonl"],
    ):
        if (done := call(*args)).returncode:
            broken(args, done.stderr)
    if call("run", store).returncode:
        return None
    found = {}
    for table in ("objects", "records"):
        got = [json.loads(line) for line in call("get", store, table).stdout.splitlines()]
        for id, size in ((1, "small"), (2, "large")):
            found[f"{table} of the {size} page"] = sorted(row["name"] for row in got if row["id"] == id)
    return {what: names for what, names in found.items() if names != WANTED}


if (control := wrong_rows(SCRIPT, "control", "false")) != {}:
    broken("the control gave", control)
if "DELTAFORGE_0_2" in os.environ and (before := wrong_rows(os.environ["DELTAFORGE_0_2"], "before", "true")) != {}:
    broken("0.2.0 gave", before)
wrong = wrong_rows(SCRIPT, "store", "true")
verdict(wrong, f"the rows should be {WANTED}; wrong ones: {wrong}" if wrong is not None else "the run stopped")
