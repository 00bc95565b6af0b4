#!/usr/bin/env python3
"""A costly map reads the first bytes of one video for each value (100 sparse files of 100 MB). Another step loads a small dictionary.
Each later run, of one record, reads all the old videos whole. In the control the other step needs no dictionary."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=3"
os.makedirs("videos")
for n in range(101):
    with open(f"videos/{n}", "wb") as out:
        out.truncate(100 << 20)
write("dict", ["words"])


def read_so_far():
    """Counts what ended children have read, too."""
    return int(open("/proc/self/io").readline().split()[1])


def mib_read(name, words):
    job = build(name, """record Doc(long id, String text) {}
      static class Videos { static String kind(String id) { try (var in = new java.io.FileInputStream("%s/videos/" + id)) { return "" + in.read(); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
      static class Dict { static final String WORDS; static { try { WORDS = java.nio.file.Files.readString(java.nio.file.Path.of("%s/dict")); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
      public void define(Pipeline p) {
        var kind = dev.deltaforge.api.costly.CostlyMap.of("kind", String.class, String.class, id -> Videos.kind(id)).version("1");
        var in = p.input(Input.of("in", Doc.class, "id"));
        p.output("kinds", in.costlyMap(kind, Doc::text, Doc.class, (d, text) -> new Doc(d.id(), text)), "id");
        p.output("known", in.filter(d -> %s.contains(d.text())), "id"); }""" % (WORK, WORK, words), name + ".jar")
    store = name + "-store"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    for ids in (range(100), [100]):
        df("submit", store, write("a.jsonl", [dict(id=n, text=str(n)) for n in ids]))
        before = read_so_far()
        df("run", store, "--mode", "incremental")
    return (read_so_far() - before) >> 20


if not os.path.exists("/proc/self/io"):
    broken("no /proc/self/io")
if not 0 < (control := mib_read("Control", '"words"')) < 1000:
    broken("control", control)
mib = mib_read("WithDict", "Dict.WORDS")
verdict(mib > 1000, f"a run of one record reads {mib} MiB, and the control's {control} MiB")
