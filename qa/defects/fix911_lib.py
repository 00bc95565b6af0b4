"""Compares what the live job gets from CSV with and without a waiting deployment."""
from common import attempt, broken, build, df, rows, write


def job(field, jar, is_held=False):
    check = 'p.expect("out").isEmpty();' if is_held else ""
    body = """record Item(String id, %s) {}
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Item.class, "id")), "id"); %s }"""
    return ["--pipeline", "Copy", "--jar", build("Copy", body % (field, check), jar)]


def submit(store, name, text):
    with open(name, "w", newline="") as out:
        out.write(text)
    return attempt("submit", store, name)


def live_values(store, live, waiting, field, texts):
    """A check holds the waiting job, so that it never goes live."""
    df("init", store, *job(live, "live.jar"))
    df("submit", store, write("first.jsonl", [{"id": "first", "n": 1}]))
    df("run", store)
    if waiting:
        df("deploy", store, *job(waiting, "waiting.jar", True))
    for text in texts:
        submit(store, "rows.csv", text)
    attempt("run", store)
    "retired" not in df("deployments", store) or broken("the waiting job went live")
    return {row["id"]: row[field] for row in rows(store, "out") if row["id"] != "first"}
