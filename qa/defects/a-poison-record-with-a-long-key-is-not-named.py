#!/usr/bin/env python3
"""A record whose key has over 300 characters, as the URLs of a crawler trap do, stops every run. The message and `status --json` cut its key, and
the printed command has the word KEY in its place. Nothing else tells which record it is, and pending batches cannot be read back, so it can be
neither quarantined nor deleted. A key with an Optional field gets KEY too. The script does what an operator can: it pastes the printed
command, or else tries the key from `status --json`. In the control the key is short."""
from common import *
import shlex

JAR = build("Pages", """record Page(String url, long n) {}
  public void define(Pipeline p) {
    p.output("pages", p.input(Input.of("crawl", Page.class, "url")).map(Page.class, page -> {
      if (page.n() < 0) throw new IllegalStateException("poison");
      return page; }), "url");
  }""")


def gets_past(store, length):
    trap = "http://trap.example/?q=" + "x" * length
    df("init", store, "--pipeline", "Pages", "--jar", JAR)
    df("submit", store, write("a.jsonl", [dict(url=f"{trap}&page={i}", n=-1 if i == 7 else i) for i in range(10)]))
    failed = attempt("run", store)
    if failed.returncode != 1:
        broken("the run did not fail")
    printed = [line for line in failed.stderr.splitlines() if "deltaforge quarantine" in line]
    if not printed or attempt(*shlex.split(printed[-1])[1:]).returncode:
        record = json.loads(df("status", store, "--json"))["last_failure"]["records"][0]
        attempt("quarantine", store, "--input", "crawl", "--", record["key"])
    return attempt("run", store).returncode == 0 and len(rows(store, "pages")) == 9, [line.strip()[:120] for line in printed]


if not gets_past("control", 10)[0]:
    broken("the control's record could not be quarantined")
worked, printed = gets_past("store", 400)
verdict(not worked, f"the record could be quarantined from what the product said: {worked}; it printed {printed}")
