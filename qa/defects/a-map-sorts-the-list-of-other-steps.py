#!/usr/bin/env python3
"""The fix for shared rows puts back only `byte[]`s. A row that a map made has whatever list the map gave it, usually an ArrayList. A later map that sorts it
in place (for a median, say) changes it for the row's other consumers: a table of the very same rows publishes sorted lists.
The control sorts a copy."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JOB = """record Visit(long id, String path) {} record Trail(long id, List<String> pages) {} record First(long id, String page) {}
  static class Parse implements java.util.function.Function<Visit, Trail> { public Trail apply(Visit v) { return new Trail(v.id(), Arrays.asList(v.path().split(">"))); } }
  public void define(Pipeline p) {
    Rows<Trail> trails = p.input(Input.of("visits", Visit.class, "id")).map(Trail.class, new Parse());
    p.output("firsts", trails.map(First.class, t -> { List<String> pages = %s; Collections.sort(pages); return new First(t.id(), pages.get(0)); }), "id");
    p.output("trails", trails, "id");
  }"""
batch = write("a.jsonl", [dict(id=1, path="home>cart>buy")])
SENT = [dict(id=1, pages=["home", "cart", "buy"])]
sound, mistaken = build("Trails", JOB % "new ArrayList<>(t.pages())", "sound.jar"), build("Trails", JOB % "t.pages()", "mistaken.jar")


def published(store, jar):
    df("init", store, "--pipeline", "Trails", "--jar", jar, "--partitions", "2")
    df("submit", store, batch)
    return None if attempt("run", store).returncode else rows(store, "trails")


if published("control", sound) != SENT:
    broken("control")
got = published("store", mistaken)
verdict(got not in (None, SENT), f"home>cart>buy is published as {got}")
