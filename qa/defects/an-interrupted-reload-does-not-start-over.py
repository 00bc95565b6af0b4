#!/usr/bin/env python3
"""An operator asks a server for a reload, since somebody has edited the rows, and does not wait for it. PostgreSQL
ends the sessions during the load, as at a restart. Nothing records that a reload was asked for. The server's next
try finds nothing to do, clears the failure and shows the sink as up to date. The rows stay wrong. In the control the
load is not interrupted."""
import subprocess
import threading
from common import SCRIPT, broken, build, df, verdict
from sinks_lib import Postgres, link, new_store, publish, server, until

postgres = Postgres()
build(
    "Items",
    """record Item(long id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)
is_loading, may_go_on = threading.Event(), threading.Event()
may_go_on.set()
link(5433, 5432, lambda number, count, sent: sent > 50_000 and (is_loading.set(), may_go_on.wait()))
new_store("store", "Items", postgres.create("web").replace("127.0.0.1", "127.0.0.1:5433"))
publish("store", [dict(id=i, n=1) for i in range(30_000)])
server("store", 8080)
URL = "http://127.0.0.1:8080"
df("sink", "sync", URL, "out")


def wrong():
    return int(postgres.sql("web", "SELECT count(*) FROM items WHERE n <> 1")[0])


def wrong_rows_after_reload(is_interrupted):
    postgres.sql("web", "UPDATE items SET n = 7 WHERE id < 100")
    is_loading.clear()
    may_go_on.clear()
    command = subprocess.Popen(
        [SCRIPT, "sink", "sync", URL, "out", "--reload"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    is_loading.wait(60) or broken("the load did not begin")
    command.terminate()
    command.wait()
    if is_interrupted:
        postgres.sql("postgres", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'web'")
    may_go_on.set()
    until(30, lambda: not wrong())
    return wrong()


if control := wrong_rows_after_reload(False):
    broken("the control left", control, "wrong rows")
count = wrong_rows_after_reload(True)
shown = " ".join(df("sink", "list", URL).split())
verdict(count and "fail" not in shown, f"after the reload was interrupted, {count} rows are still wrong. {shown}")
