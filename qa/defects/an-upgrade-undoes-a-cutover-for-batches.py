#!/usr/bin/env python3
"""A job that drops a required field and adds an enum constant has gone live, and its input has had no batch since. DeltaForge is upgraded. Until the first run has ended,
lines that suit the live job are refused as bad input, for the sake of the retired job; and other lines keep the dropped field, which shows if it is added again.
The control has no upgrade. Needs $OLD_C24BA823."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_C24BA823") or broken("set OLD_C24BA823")
job = lambda jar, sizes, more: build("Items", "enum Size {%s} record Item(long id, Size size%s) {}" % (sizes, more)
                                     + 'public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }', jar)
ONE, TWO, THREE = job("one.jar", "S", ", String colour"), job("two.jar", "S, L", ""), job("three.jar", "S, L", ", Optional<String> colour")


def trial(store, before):
    red = write("red.jsonl", [dict(id=1, size="S", colour="red")])
    for step in (["init", store, "--pipeline", "Items", "--jar", ONE, "--partitions", "2"], ["submit", store, red], ["run", store], ["deploy", store, "--pipeline", "Items", "--jar", TWO], ["run", store]):
        subprocess.run([before, *step], capture_output=True).returncode and broken(step)
    json.loads(df("deployments", store, "--json"))["deployments"][0]["state"] == "live" or broken("the second job is not live")
    wrong = []
    for line in (dict(id=2, size="S"), dict(id=3, size="L", colour="red")):
        done = attempt("submit", store, write("line.jsonl", [line]))
        wrong += [f"{line} exits {done.returncode}: {done.stderr.splitlines()[1]}"] if done.returncode else []
    df("submit", store, red)
    df("run", store), df("deploy", store, "--jar", THREE), df("run", store)
    wrong += [f"{row} was sent again after the drop" for row in rows(store, "t") if row.get("colour")]
    print(f"  {store}: {wrong}", flush=True)
    return wrong


trial("control", SCRIPT) and broken("the control")
wrong = trial("upgraded", OLD)
verdict(bool(wrong), f"{len(wrong)} of 3 batches were treated as if the retired job were live")
