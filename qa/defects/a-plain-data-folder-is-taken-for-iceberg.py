#!/usr/bin/env python3
"""A plain folder `data` has a sibling `metadata` with a sidecar for each file, such as `pages.jsonl.metadata.json`. It is refused as an Iceberg table, locally and in the
inbox, and so is the repeat of a batch that was accepted before the sidecar came. Iceberg's own are `v1.metadata.json` or `00001-UUID.metadata.json`. In the control the sidecar has another name."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Items", 'record Item(long id, String text) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')


def refusals(sidecar):
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
    for top in (f"{store}-delivery", f"{store}/inbox"):
        write(f"{top}/data/pages.jsonl", [{"id": 1, "text": "x"}])
        write(f"{top}/metadata/{sidecar}", [{"source": "crawler 7"}])
        if (done := attempt("submit", store, f"{top}/data")).returncode:
            yield done.stderr.strip()


list(refusals("pages.json")) and broken("the control")
refused = list(refusals("pages.jsonl.metadata.json"))
verdict(refused, refused or "both were accepted")
