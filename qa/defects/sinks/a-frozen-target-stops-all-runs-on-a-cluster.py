#!/usr/bin/env python3
"""A cluster of four cores loads a table into PostgreSQL with three tasks, so that one core stays free for runs. The
database freezes just after the first task has finished. Spark then starts speculative copies of the two others,
which hang as well. All four cores now wait for the database, and nothing is published. In the control the database
freezes before any task has finished, so Spark makes no copies."""
import random
import os
import signal
import subprocess
import threading
import time
from common import broken, build, df, verdict, write
from sinks_lib import Minio, Postgres, cluster, link

postgres = Postgres()
Minio()
jar = os.path.abspath(
    build(
        "Items",
        """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
    )
)
SERVERS = cluster(
    "--workers",
    "4",
    "--store",
    "s3://crawls/store",
    "--every",
    "off",
    "--partitions",
    "12",
    "--pipeline",
    "Items",
    "--jar",
    jar,
)
noise = random.Random(1)
df("submit", SERVERS, write("items.jsonl", (dict(id=i, text=noise.randbytes(100).hex()) for i in range(90_000))))
df("run", SERVERS)
MOST = int(os.environ.get("MOST_SECONDS", 45))


def seconds_to_publish(name, port, after_a_task):
    writers, moment = [], threading.Event()

    def before_sending(number, count, sent):
        if sent > 500_000 and not moment.is_set():
            if number not in writers:
                writers.append(number)
            if not after_a_task:
                moment.set()
            # The first writer is quicker than the others.
            time.sleep(count / (5e6 if number == writers[0] else 2e6))

    link(port, 5432, before_sending, lambda number, sent: writers[:1] == [number] and moment.set())
    df("sink", "add", SERVERS, name, "--to", postgres.create(name).replace("127.0.0.1", f"127.0.0.1:{port}"))
    moment.wait(60) or broken("the load did not begin")
    postgres.signal(signal.SIGSTOP)
    time.sleep(15)
    df("submit", SERVERS, write(f"{name}.jsonl", [dict(id=1, text=name)]))
    began = time.time()
    try:
        df("run", SERVERS, timeout=MOST)
        seconds = time.time() - began
    except subprocess.TimeoutExpired:
        seconds = None
    postgres.signal(signal.SIGCONT)
    df("sink", "sync", SERVERS, name)
    df("sink", "remove", SERVERS, name)
    return seconds


control = seconds_to_publish("control", 5433, False) or broken("the control's run did not end")
seconds = seconds_to_publish("db", 5434, True)
verdict(
    not seconds,
    "while the sink's database was frozen, a run of one record "
    + (f"took {seconds:.0f} s" if seconds else f"had not ended after {MOST} s")
    + f". In the control it took {control:.0f} s",
)
