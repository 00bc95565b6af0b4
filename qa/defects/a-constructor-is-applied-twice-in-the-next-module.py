#!/usr/bin/env python3
"""A row's constructor decodes a URL. Once the job is divided into modules, the copier runs the constructor again on
the decoded value. Two different keys then become one, and the tables differ from the undivided job's."""
from common import broken, build, df, rows, verdict, write
from leads_lib import show

SOURCE = """public record Hit(String id, String url) {}
  public record Query(String text) {
    public Query { text = java.net.URLDecoder.decode(text, java.nio.charset.StandardCharsets.UTF_8); }
  }
  public record Out(String text) {}
  static Rows<Query> read(Pipeline p) {
    return p.input(Input.of("in", Hit.class, "id")).map(Query.class, hit -> new Query(hit.url()));
  }
  public static class Read implements dev.deltaforge.api.JobModule<Rows<Query>> {
    public Rows<Query> define(Pipeline p) { return read(p); }
  }
  public void define(Pipeline p) { p.output("out", %s.map(Out.class, query -> new Out(query.text())), "text"); }"""


def texts(store, queries):
    df("init", store, "--pipeline", "Hits", "--jar", build("Hits", SOURCE % queries, f"{store}.jar"))
    df("submit", store, write("b.jsonl", [{"id": "1", "url": "a%2Bb"}, {"id": "2", "url": "a+b"}]))
    return None if show("run", store).returncode else sorted(row["text"] for row in rows(store, "out"))


if texts("control", "read(p)") != ["a b", "a+b"]:
    broken("the control")
found = texts("divided", "p.include(Read.class)")
verdict(found not in (None, ["a b", "a+b"]), f"dividing a job must not change its rows ['a b', 'a+b']; it gave {found}")
