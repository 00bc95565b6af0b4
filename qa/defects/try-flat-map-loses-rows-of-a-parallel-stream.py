#!/usr/bin/env python3
"""A function passes its rows on from a parallel stream, which is against the rules. flatMap stops the run for that; tryFlatMap must not publish part of the rows."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=4"
ITEMS, EACH = 300, 500
write("a.jsonl", [dict(id=i) for i in range(ITEMS)])

def trial(store, step, stream):
    function = "(i, out) -> java.util.stream.LongStream.range(0, %d)%s.mapToObj(k -> new Out(i.id(), k)).forEach(out)" % (EACH, stream)
    jar = build("Parts", """record Item(long id) {} record Out(long id, long n) {}
      public void define(Pipeline p) { p.output("parts", p.input(Input.of("items", Item.class, "id")).%s, "id"); }""" % (step % function))
    df("init", store, "--pipeline", "Parts", "--jar", jar, "--partitions", "2")
    df("submit", store, "a.jsonl")
    return None if attempt("run", store).returncode else len(df("get", store, "parts").splitlines())

TRIED = "tryFlatMap(Out.class, %s).results()"
if trial("sequential", TRIED, "") != ITEMS * EACH or trial("plain", "flatMap(Out.class, %s)", ".parallel()") not in (None, ITEMS * EACH):
    broken("the controls")
print("controls: a sequential stream gives all rows, and flatMap publishes no part of a parallel one")
counts = [trial(f"store{n}", TRIED, ".parallel()") for n in range(3)]
verdict(any(count not in (None, ITEMS * EACH) for count in counts), f"tryFlatMap published {counts} of {ITEMS * EACH} rows")
