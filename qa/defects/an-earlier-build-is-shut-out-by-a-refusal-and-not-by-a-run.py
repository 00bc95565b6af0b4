#!/usr/bin/env python3
"""This build adds fields to the batch log, and keeps the format of 416f7b0e. So a command that it refuses ("Nothing was accepted") shuts that build out of its own store,
with a parser's error; and after a run of this build, which should shut it out, it goes on publishing. In the control this build only reads. Needs $OLD_416F7B0E."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_416F7B0E") or broken("set OLD_416F7B0E")
old = lambda *args: subprocess.run([OLD, *args], capture_output=True, text=True)
JAR = build("Items", 'record Item(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')


def old_build_works_after(store, command, *args):
    for step in (["init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2"], ["submit", store, write("1.jsonl", [dict(id=1)])], ["run", store], ["submit", store, write("2.jsonl", [dict(id=2)])]):
        old(*step).returncode and broken(step)
    done = attempt(command, store, *args)
    sent, run = old("submit", store, write("3.jsonl", [dict(id=3)])), old("run", store)
    print(f"  {store}: `{command}` exits {done.returncode}. Then the old submit exits {sent.returncode}, and its run {run.returncode}. {sent.stderr[:200] if sent.returncode else ''}", flush=True)
    return run.returncode == 0


old_build_works_after("control", "status") or broken("the control")
wrong = ["a refused rollback shuts it out"] * (not old_build_works_after("refusal", "rollback", "--to", "1")) + ["a run does not shut it out"] * old_build_works_after("upgrade", "run")
verdict(bool(wrong), wrong)
