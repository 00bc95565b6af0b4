#!/usr/bin/env python3
"""A step gives the path of a model to native code, which reads it. The file is edited, and the next version mixes rows. In the control Java reads it."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
shutil.which("gcc") or broken("no C compiler")
MODEL = f"{WORK}/model.bin"
include = os.path.dirname(os.path.dirname(os.path.realpath(shutil.which("javac")))) + "/include"


def values(name, score):
    with open("model.c", "w") as out:
        out.write("""#include <jni.h>
          #include <stdio.h>
          JNIEXPORT jint JNICALL Java_%s_first(JNIEnv *env, jclass type, jstring path) {
            FILE *file = fopen(path ? (*env)->GetStringUTFChars(env, path, NULL) : "%s", "r");
            int first = fgetc(file) - '0';
            fclose(file);
            return first;
          }""" % (name, MODEL))
    if subprocess.run(["gcc", "-shared", "-fPIC", f"-I{include}", f"-I{include}/linux", "-o", f"lib{name}.so", "model.c"]).returncode:
        broken("gcc")
    job = build(name, """record Doc(long id, long score) {}
      static { System.load("%s/lib%s.so"); }
      static native int first(String path);
      static int inJava(String path) { try (var in = new java.io.FileInputStream(path)) { return in.read() - '0'; } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), %s)), "id"); }"""
                % (WORK, name, score), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        write(MODEL, [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, score=0)]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["score"] for row in rows(name + "-store", "out")})


if (seen := values("Control", f'inJava("{MODEL}")')) != [1]:
    broken("control", seen)
seen = values("Case", f'first("{MODEL}")')
verdict(seen != [1], f"values in one version: {seen}")
