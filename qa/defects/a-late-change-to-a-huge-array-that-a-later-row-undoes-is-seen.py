#!/usr/bin/env python3
"""A row with an array of 4 MB is joined to 1,000 partners. The function changes the array for one of them, and later partners see that, until one undoes it.
The control has an array of 64 KB."""
from common import *
import base64

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
job = build("Mine", """record Image(String name, byte[] pixels) {} record Use(long id, String name) {} record Out(long id, int first) {}
  public void define(Pipeline p) {
    var images = p.input(Input.of("images", Image.class, "name")).groupBy(String.class, Image::name);
    var uses = p.input(Input.of("uses", Use.class, "id")).groupBy(String.class, Use::name);
    p.output("out", images.join("j", uses, Out.class, (image, use) -> { if (use.id() == 500) image.pixels()[0] = 9; if (use.id() == 503) image.pixels()[0] = 0; return new Out(use.id(), image.pixels()[0]); }), "id"); }""")


def trial(store, size):
    df("init", store, "--pipeline", "Mine", "--jar", job, "--partitions", "1")
    df("submit", store, "--input", "images", write("a.jsonl", [dict(name="a", pixels=base64.b64encode(bytes(size)).decode())]))
    df("submit", store, "--input", "uses", write("b.jsonl", [dict(id=n, name="a") for n in range(1000)]))
    return [] if attempt("run", store).returncode else [row["id"] for row in rows(store, "out") if row["first"] == 9]


if trial("control", 64 << 10) != [500]:
    broken("the control")
got = trial("store", 4 << 20)
verdict(got not in ([], [500]), f"only use 500 is masked, and the table has {got} masked")
