#!/usr/bin/env python3
"""`Files.probeContentType` gives null in a job for .epub, where plain Java reads /etc/mime.types. No refusal."""
import subprocess

from common import broken, build, df, verdict
from leads_lib import items, show, table

PROBE = '"" + java.nio.file.Files.probeContentType(java.nio.file.Path.of("a." + ending))'
with open("Plain.java", "w") as out:
    out.write(
        'class Plain { public static void main(String[] a) throws Exception { String ending = "epub"; '
        f"System.out.print({PROBE}); }} }}"
    )
plain = subprocess.run(["java", "-Xmx200m", "Plain.java"], capture_output=True, text=True).stdout
if plain != "application/epub+zip":
    broken("the control, plain Java, gave", plain)
build(
    "Types",
    """record Name(String id, long n) {} record Type(String id, String n) {}
  static String typeOf(String ending) {
    try { return %s; } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); }
  }
  public void define(Pipeline p) {
    p.output("out", p.input(Input.of("in", Name.class, "id")).map(Type.class, i -> new Type(i.id, typeOf(i.id))), "id");
  }"""
    % PROBE,
)
df("init", "store", "--pipeline", "Types", "--jar", "job.jar")
df("submit", "store", items("b.jsonl", epub=1))
found = "a refusal" if show("run", "store").returncode else table("store")["epub"]
verdict(found not in (plain, "a refusal"), f"plain Java gives {plain}, and the job {found}")
