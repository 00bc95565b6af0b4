#!/usr/bin/env python3
"""A function under `tryFlatMap` and the map behind it use one thread-local scratch buffer, and each resets it before use.
The later map runs inside the function's call, and spoils its buffer. The control gives the later map a buffer of its own."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
jar = build("Paths", """
  record Page(long id, String path) {} record Folder(long id, String name) {}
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
    p.output("folders", p.parameters().flag("records", false)
        ? pages.<Folder>tryFlatMap(Folder.class, (page, out) -> prefixes(page, text -> out.accept(new Folder(page.id(), text)))).results().map(Folder.class, it -> new Folder(it.id(), quote.apply(it.name())))
        : pages.<Prefix>tryFlatMap(Prefix.class, (page, out) -> prefixes(page, text -> out.accept(new Prefix(page.id(), text)))).results().map(Folder.class, it -> new Folder(it.id, quote.apply(it.text))), "id");
  }""")
WANTED = sorted(["</a>", "</a/b>", "</a/b/c>"])


def folders(shares, records):
    store = f"store-{shares}-{records}"
    df("init", store, "--pipeline", "Paths", "--jar", jar, "--param", f"shares={shares}", "--param", f"records={records}")
    df("submit", store, write("pages.jsonl", [dict(id=1, path="a/b/c")]))
    return None if attempt("run", store).returncode else sorted(row["name"] for row in rows(store, "folders"))


if folders("false", "false") != WANTED:
    broken("the control")
objects, records = folders("true", "false"), folders("true", "true")
verdict(objects not in (WANTED, None) or records not in (WANTED, None), f"results that are objects gave {objects or 'a stopped run'}, and records gave {records or 'a stopped run'}")
