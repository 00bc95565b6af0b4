#!/usr/bin/env python3
"""A reader uses REPEATABLE READ, so as to read two tables of one version. Between its two queries the sink replaces
the second table, which has gained a field. PostgreSQL finds a table by its newest name, but shows only rows that are
older than the snapshot. The control's deployment changes values, and no field."""
import subprocess
from common import SCRIPT, broken, build, df, verdict
from outside_contracts_lib import Postgres, new_store, publish, sync

server = Postgres()
for jar, fields, values in (("job.jar", "", "1"), ("values.jar", "", "2"), ("fields.jar", ", int more", "1, 0")):
    build(
        "Shop",
        """record Item(long id) {} record Price(long id, int cents%s) {}
      public void define(Pipeline p) {
        var items = p.input(Input.of("items", Item.class, "id"));
        p.output("items", items, "id");
        p.output("prices", items.map(Price.class, i -> new Price(i.id(), %s)), "id");
      }"""
        % (fields, values),
        jar,
    )


def trial(name):
    new_store(name, "Shop", server.create(f"db_{name}"))
    publish(name, [dict(id=i) for i in range(100)])
    if failure := sync(name):
        broken(failure)
    df("deploy", name, "--pipeline", "Shop", "--jar", f"{name}.jar")
    df("run", name)
    reader = subprocess.Popen(
        server.psql(f"db_{name}"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items;", file=reader.stdin, flush=True)
    if reader.stdout.readline() != "100\n":
        broken("the reader did not see the first version")
    # A sink may wait for this reader.
    sink = subprocess.Popen([SCRIPT, "sink", "sync", name, "out"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        sink.wait(45)
    except subprocess.TimeoutExpired:
        pass
    seen = reader.communicate("SELECT count(*) FROM prices; COMMIT;", timeout=60)[0].strip()
    if sink.wait(90):
        broken("the sync failed")
    return seen


if (control := trial("values")) != "100":
    broken("the control gave", control)
seen = trial("fields")
verdict(
    seen.isdigit() and seen != "100",
    f"every version has 100 items and 100 prices. One transaction saw 100 items, and as prices: {seen}",
)
