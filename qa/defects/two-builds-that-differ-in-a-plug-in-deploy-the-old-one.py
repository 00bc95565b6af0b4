#!/usr/bin/env python3
"""The new build of a job replaces a plug-in: another class, and another line in META-INF/services. The folder still has the old build.
`deploy --jar FOLDER` exits 0, and the deployment goes live with the old plug-in."""
from common import *
import zipfile

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def version(jar, rule):
    with open("Mine.java", "w") as out:
        out.write("""import dev.deltaforge.api.*; import dev.deltaforge.api.input.*;
          public class Mine implements Job { record Page(long id, String text) {}
            public void define(Pipeline p) { var rule = java.util.ServiceLoader.load(java.util.function.Supplier.class).findFirst().orElseThrow();
              p.output("out", p.input(Input.of("pages", Page.class, "id")).map(Page.class, x -> new Page(x.id(), "" + rule.get())), "id"); } }""")
    os.makedirs(os.path.dirname(jar), exist_ok=True)
    compile_jar("Mine.java", jar)
    with open(f"{rule}.java", "w") as out:
        out.write('public class %s implements java.util.function.Supplier<String> { public String get() { return "%s"; } }' % (rule, rule))
    with zipfile.ZipFile(jar, "a") as into:
        into.writestr(f"{rule}.class", zipfile.ZipFile(compile_jar(f"{rule}.java", "rule.jar")).read(f"{rule}.class"))
        into.writestr("META-INF/services/java.util.function.Supplier", rule + "\n")
    return jar


old, new = version("target/mine-1.jar", "Old"), version("target/mine-2.jar", "New")


def trial(store, jars):
    df("init", store, "--pipeline", "Mine", "--jar", old, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(id=1, text="")]))
    df("run", store)
    deploy = attempt("deploy", store, "--jar", jars)
    df("run", store)
    return deploy.returncode, rows(store, "out")[0]["text"]


if trial("control", new) != (0, "New"):
    broken("control")
code, got = trial("store", "target")
verdict((code, got) == (0, "Old"), f"deploy exits {code}, and the rows are by the plug-in {got}")
