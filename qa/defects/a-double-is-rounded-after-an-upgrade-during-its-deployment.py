#!/usr/bin/env python3
"""The previous build deploys a job that widens a float to a double, and is upgraded before the cutover. This release promises that batches keep the
double while such a job is built. But the batches that it accepts now are still rounded to a float, for good, and their ids are spent.
In the control the upgrade comes just before the same deployment. Needs $OLD_C24BA823, the command of that commit."""
from common import *

OLD = os.environ.get("OLD_C24BA823") or broken("set OLD_C24BA823")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JOB = """record Place(String id, %s lat) {}
  public void define(Pipeline p) { p.output("places", p.input(Input.of("places", Place.class, "id")), "id"); }"""
NARROW, WIDE = build("Places", JOB % "float", "narrow.jar"), build("Places", JOB % "double", "wide.jar")
SENT = 48.858370123456

def old(*args):
    if subprocess.run([OLD, *args], capture_output=True).returncode:
        broken("the previous build failed at", args)

def published(store, deploy):
    old("init", store, "--pipeline", "Places", "--jar", NARROW)
    old("submit", store, write("a.jsonl", [dict(id="a", lat=1.5)]))
    old("run", store)
    deploy("deploy", store, "--jar", WIDE)
    sending = ("submit", store, write("b.jsonl", [dict(id="b", lat=SENT)]), "--id", "b")
    refused = attempt(*sending).returncode
    df("run", store)
    if refused:
        df(*sending)
        df("run", store)
    return next(row["lat"] for row in rows(store, "places") if row["id"] == "b")

if published("control", df) != SENT:
    broken("the control was rounded")
got = published("store", old)
verdict(got != SENT, f"this release accepted {SENT}, and the job that declares a double published {got}")
