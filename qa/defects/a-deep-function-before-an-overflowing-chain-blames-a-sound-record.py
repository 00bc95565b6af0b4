#!/usr/bin/env python3
"""It is the chain (745 steps of 480 frames) that overflows the stack, for any row that enters it. Only record 3 gives a row. The first function passes it on from
a FINITE depth of 1,100 frames, under 1% of the stack, and the record is now blamed. In the control that depth is 100, and the run fails without blame."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
jar = build("Deep", """record Item(long id, long code) {}
  static long passOn(Item item, java.util.function.Consumer<Item> out, int frames) {
    if (frames == 0) { out.accept(item); return 0; }
    long a = item.id() + frames, b = item.code() * frames, c = a ^ (b >> 3);
    return passOn(item, out, frames - 1) * a + b / (c | 1);
  }
  public void define(Pipeline p) {
    int depth = p.parameters().integer("depth");
    Rows<Item> r = p.input(Input.of("items", Item.class, "id")).flatMap(Item.class, (x, out) -> { if (x.id() == 3) passOn(x, out, depth); });
    for (int i = 0; i < 745; i++) r = r.flatMap(Item.class, (x, out) -> passOn(x, out, 480));
    p.output("items", r, "id");
  }""")
write("items.jsonl", [dict(id=i, code=i) for i in range(5)])


def is_blamed(depth):
    df("init", depth, "--pipeline", "Deep", "--jar", jar, "--param", f"depth={depth}", "--partitions", "1")
    df("submit", depth, "items.jsonl")
    done = attempt("run", depth, "--on-poison", "quarantine", timeout=200)
    if "StackOverflowError" not in done.stderr:
        broken("no overflow")
    return "Quarantined" in done.stderr


if is_blamed("100"):
    broken("the control")
found = is_blamed("1100")
verdict(found, "the record was quarantined for the chain's overflow" if found else "no record was blamed")
