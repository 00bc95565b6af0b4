#!/usr/bin/env python3
"""`define` takes 750 steps in a row. But 745 unions overflow the stack in `init`, and 745 flatMaps that use streams overflow it for every record,
which is then quarantined. The control has 50 of each."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
build("Rules", """record Item(long id, long code) {}
  public void define(Pipeline p) {
    Rows<Item> r = p.input(Input.of("items", Item.class, "id")), none = r.filter(x -> false);
    for (long i = p.parameters().integer("streams"); i > 0; i--)
      r = r.flatMap(Item.class, (x, out) -> java.util.stream.Stream.of(x, x).limit(1).filter(y -> y.id() >= 0).map(y -> new Item(y.id(), y.code() + 1)).forEach(out));
    for (long i = p.parameters().integer("unions"); i > 0; i--) r = r.union(none);
    p.output("items", r, "id");
  }""")
write("items.jsonl", [{"id": i, "code": i} for i in range(5)])


def problem(streams, unions):
    store = f"store-{streams}-{unions}"
    for command in (["init", store, "--pipeline", "Rules", "--jar", "job.jar", "--param", f"streams={streams}", "--param", f"unions={unions}"],
                    ["submit", store, "items.jsonl"], ["run", store, "--on-poison", "quarantine"], ["explain", store], ["verify", store]):
        done = attempt(*command, timeout=300)
        if done.returncode:
            return f"{command[0]} of {streams} streams and {unions} unions exited {done.returncode}: {done.stderr[:300]}"
    if len(rows(store, "items")) != 5:
        return f"{streams} streams and {unions} unions gave {len(rows(store, 'items'))} of 5 rows"


if problem(50, 50):
    broken("the control failed")
found = list(filter(None, [problem(745, 0), problem(0, 745)]))
verdict(found, "; ".join(found) or "both ran")
