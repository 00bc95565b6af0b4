#!/usr/bin/env python3
"""A store is restored with --catch-up-from while one server of the old store still runs. A batch that this server
confirms after the command has ended never reaches the new store. A server starts on the new store without a word, and
once that has a batch of its own, the catch-up is refused."""
from common import attempt, broken, df, lines, verdict
from sources_lib import copier, http, items, serve, table

JOB = copier()


def lost(name, port, is_late, *flags):
    old, backup, new = f"{name}-old", f"{name}-backup", f"{name}-new"
    df("init", old, *JOB)
    df("submit", old, items("a.jsonl", tea=1))
    df("run", old)
    df("backup", old, backup)
    server = serve(old, port, "--every", "now")
    restore = ("restore", backup, new, "--catch-up-from", old)
    if is_late:
        df(*restore, *flags)
    status, _ = http("PUT", f"{server.url}/v1/inputs/in/batches/late", lines([{"id": "milk", "n": 2}]))
    status or broken("the old server gave no answer")
    server.terminate()
    server.wait()
    if not is_late:
        df(*restore, *flags)
    done = attempt("submit", new, items("b.jsonl", jam=3))
    if done.returncode:
        if flags:
            broken(done.stderr)
        df(*restore, "--take-over")
        df("submit", new, "b.jsonl")
    df("run", new)
    print(name, "the old server answered", status, "and the new store has", table(new), done.stderr.strip())
    if is_late:
        print("a second catch-up:", attempt(*restore).stderr.strip())
        attempt("run", new)
    return status // 100 == 2 and "milk" not in table(new)


if lost("control", 8080, False, "--take-over"):
    broken("the control")
verdict(lost("late", 8081, True) or lost("sealed", 8082, True, "--take-over"),
        "a batch that the old store confirmed after the restore must be refused, or reach the new store")
