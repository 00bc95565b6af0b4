"""A jar has a resource whose name has a combining accent, as macOS writes it. Its URL names the composed spelling, so a
library that keeps URLs as text, as XML parsers do, finds no file. The control has the composed spelling."""
import zipfile

from common import SMALL, broken, build, df, rows, use_java, verdict, write

use_java(f"-Xmx512m {SMALL}")
build("J", """record R(String k, String v) {}
  static String read(String name) {
    try (var in = new java.net.URL(J.class.getResource(name).toString()).openStream()) {
      return new String(in.readAllBytes());
    } catch (java.io.IOException e) { return e.getClass().getName(); } }
  public void define(Pipeline p) {
    p.output("t", p.input(Input.of("r", R.class, "k")).map(R.class, r -> new R(r.k(), read(r.v()))), "k"); }""")
NAMES = {"control": "th\u00e9.txt", "trial": "cafe\u0301.txt"}
with zipfile.ZipFile("job.jar", "a") as jar:
    for name in NAMES.values():
        jar.writestr(name, "found")
df("init", "store", "--pipeline", "J", "--jar", "job.jar", "--partitions", "2")
df("submit", "store", write("a.jsonl", [dict(k=k, v=v) for k, v in NAMES.items()]))
df("run", "store")
seen = {row["k"]: row["v"] for row in rows("store", "t")}
if seen["control"] != "found":
    broken("the control gave", seen)
verdict(seen["trial"] != "found", f"the job read {seen}")
