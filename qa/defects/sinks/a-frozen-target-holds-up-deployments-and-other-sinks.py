#!/usr/bin/env python3
"""PostgreSQL freezes while the workers load a table into it. The sink's stage keeps the cluster's only turn for
background work through all of Spark's ten attempts, of two minutes each. Meanwhile no deployment is built or
published, no other sink gets a load or a large change, and the sink shows no failure. In the control PostgreSQL
freezes before the load begins."""
import random
import json
import os
import signal
import threading
import time
from common import broken, build, df, until, verdict, write
from sinks_lib import Minio, Postgres, cluster, link

postgres = Postgres()
Minio()
jar = os.path.abspath(
    build(
        "Items",
        """record Item(long id, String text) {}
  public void define(Pipeline p) {
    int most = p.parameters().integer("most", 0);
    var items = p.input(Input.of("items", Item.class, "id"));
    p.output("items", items, "id");
    p.output("first", items.filter(it -> it.id() < most), "id");
  }""",
    )
)
SERVERS = cluster(
    "--store", "s3://crawls/store", "--every", "now", "--partitions", "12", "--pipeline", "Items", "--jar", jar
)
noise = random.Random(1)
df("submit", SERVERS, write("items.jsonl", (dict(id=i, text=noise.randbytes(100).hex()) for i in range(70_000))))
df("run", SERVERS)
MOST = int(os.environ.get("MOST_SECONDS", 60))


def waiting(name, port, during_the_load):
    """Returns what has not happened within MOST seconds."""
    moment = threading.Event()
    link(port, 5432, lambda number, count, sent: sent > 500_000 and (moment.set(), time.sleep(count / 5e6)))
    url = postgres.create(name).replace("127.0.0.1", f"127.0.0.1:{port}")
    if not during_the_load:
        postgres.signal(signal.SIGSTOP)
    df("sink", "add", SERVERS, name, "--to", url, "--table", "items")
    if during_the_load:
        moment.wait(60) or broken("the load did not begin")
        postgres.signal(signal.SIGSTOP)
    before = json.loads(df("status", SERVERS, "--json"))["version"]
    lake = os.path.abspath(f"lake{port}")
    df("sink", "add", SERVERS, f"lake{port}", "--to", f"iceberg:{lake}", "--table", "items")
    df("deploy", os.environ["DELTAFORGE_STORE"], "--jar", jar, "--param", f"most={port}")

    def late():
        now = json.loads(df("status", SERVERS, "--json"))
        return ["the deployment"] * (now["version"] == before) + ["the Iceberg sink"] * any(
            it["name"] == f"lake{port}" and not it["version"] for it in now["consumers"]
        )

    began = time.time()
    until(lambda: time.sleep(2) or not late(), MOST)
    found = late()
    print(f"after {time.time() - began:.0f} s:", df("sink", "list", SERVERS), sep="\n")
    df("sink", "remove", SERVERS, name)
    postgres.signal(signal.SIGCONT)
    return found


if control := waiting("control", 5433, False):
    broken("in the control", control, "waited")
found = waiting("db", 5434, True)
verdict(found, f"after {MOST} s, {' and '.join(found) or 'nothing'} still waited for another sink's frozen database")
