#!/usr/bin/env python3
"""A job prints a line through a writer that it closes, as Jackson's writeValue(System.out, x) also does. System.out is now the very object System.err,
so that closes standard error: `run --on-poison quarantine` no longer says what it quarantined, a failed `run` exits 1 without a word, and a server's log ends.
In the control the job flushes the writer and does not close it."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
jar = build("Pages", """record Page(long id, String text) {}
  public void define(Pipeline p) {
    boolean closes = p.parameters().integer("closes") == 1;
    p.output("pages", p.input(Input.of("pages", Page.class, "id")).map(Page.class, page -> {
      if (page.text().equals("poison")) {
        var log = new java.io.PrintWriter(System.out);
        log.println("odd page " + page.id());
        if (closes) log.close(); else log.flush();
        throw new IllegalStateException("cannot parse");
      }
      return page; }), "id");
  }""")
write("a.jsonl", [dict(id=i, text="poison" if i == 3 else "fine") for i in range(10)])


def said(closes):
    df("init", closes, "--pipeline", "Pages", "--jar", jar, "--param", f"closes={closes}", "--partitions", "1")
    df("submit", closes, "a.jsonl")
    failed = attempt("run", closes)
    quarantined = attempt("run", closes, "--on-poison", "quarantine")
    if failed.returncode != 1:
        broken(failed)
    print(f"  closes={closes}: exit 1 with {failed.stderr[-200:]!r}; then exit {quarantined.returncode} with {quarantined.stderr[-200:]!r}")
    return "cannot parse" in failed.stderr and "Quarantined" in quarantined.stderr


if not said("0"):
    broken("the control")
found = not said("1")
verdict(found, "the failure and the quarantine were not reported" if found else "both were reported")
