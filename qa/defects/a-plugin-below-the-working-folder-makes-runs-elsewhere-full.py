#!/usr/bin/env python3
"""A step loads a jar by its absolute path, with a URLClassLoader. Runs start by turns in a folder above that jar, as cron's do in the home folder, and in another.
Nothing changes, yet each run in the other folder is a full one. In the control neither folder is above the jar."""
from common import *
import zipfile
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
for folder in ("home", "one", "other"):
    os.mkdir(folder)
with zipfile.ZipFile("home/plugin.jar", "w") as plugin:
    plugin.writestr("label", "x")
job = build("Mine", """record Doc(long id, String text) {}
  static class Plugin { static final String LABEL = load();
    static String load() { try (var loader = new java.net.URLClassLoader(new java.net.URL[] {new java.io.File("%s/home/plugin.jar").toURI().toURL()})) {
      return new String(loader.getResourceAsStream("label").readAllBytes()); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), Plugin.LABEL)), "id"); }""" % WORK)


def reasons(first):
    store = f"{WORK}/{first}-store"
    df("init", store, "--pipeline", "Mine", "--jar", job, "--partitions", "2")
    said = []
    for n, folder in enumerate([first, "other"] * 2):
        df("submit", store, write("a.jsonl", [dict(id=n, text="t")]))
        said.append(df("run", store, "--mode", "incremental", "--json", cwd=folder))
    return [it.split('"reason":"')[1].split('","')[0] for it in said[1:] if "incremental run was asked" not in it]


if full := reasons("one"):
    broken("control", full)
full = reasons("home")
verdict(full, f"full runs: {full}")
