#!/usr/bin/env python3
"""A step gives native code the path of a file to write (a trace, a cache). Every run is full. In the control its name ends in .log."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, members, step, ask=None, define="", records=1, libraries=(), between=lambda n: write("en.txt", [n])):
    """Runs three times. Returns the modes and reasons of the last two runs, and the values."""
    costly = ask and '.costlyMap(dev.deltaforge.api.costly.CostlyMap.of("c", String.class, String.class, t -> sure(() -> %s)).version("1"), Doc::text, Doc.class, (d, a) -> d)' % ask
    job = build(name, """record Doc(long id, String text) {}
      static <T> T sure(java.util.concurrent.Callable<T> it) { try { return it.call(); } catch (Exception e) { throw new IllegalStateException(e); } }
      %s
      public void define(Pipeline p) { %s
        p.output("out", p.input(Input.of("in", Doc.class, "id"))%s
          .map(Doc.class, d -> new Doc(d.id(), sure(() -> "" + %s))), "id"); }""" % (members, define, costly or "", step), name + ".jar")
    between(0)
    df("init", name + "-store", "--pipeline", name, *[word for jar in (job, *libraries) for word in ("--jar", jar)], "--partitions", "2")
    modes = []
    for n in range(3):
        between(n)
        df("submit", name + "-store", write("a.jsonl", [dict(id=k, text=f"t{k}") for k in range(n * records, (n + 1) * records)]))
        said = df("run", name + "-store", "--mode", "incremental")
        modes.append(next(line.split(None, 1)[1] for line in said.splitlines() if line.split()[:1] == ["mode"]))
    return modes[1:], sorted({row["text"] for row in rows(name + "-store", "out")})


def rebuilds(seen):
    return any(not mode.startswith("incremental: an incremental") for mode in seen[0])


shutil.which("gcc") or broken("no C compiler")
include = os.path.dirname(os.path.dirname(os.path.realpath(shutil.which("javac")))) + "/include"


def tracing(name, file):
    with open("model.c", "w") as out:
        out.write("""#include <jni.h>
          #include <stdio.h>
          JNIEXPORT jint JNICALL Java_%s_score(JNIEnv *env, jclass type, jstring trace) {
            FILE *file = fopen((*env)->GetStringUTFChars(env, trace, NULL), "a");
            fputs("scored", file);
            fclose(file);
            return 7;
          }""" % name)
    if subprocess.run(["gcc", "-shared", "-fPIC", f"-I{include}", f"-I{include}/linux", "-o", f"lib{name}.so", "model.c"]).returncode:
        broken("gcc")
    return trial(name, 'static { System.load("%s/lib%s.so"); } static native int score(String trace);' % (WORK, name), f'score("{WORK}/{file}")')


if rebuilds(seen := tracing("Control", "trace.log")):
    broken("control", seen)
seen = tracing("Case", "trace.out")
verdict(rebuilds(seen), seen)
