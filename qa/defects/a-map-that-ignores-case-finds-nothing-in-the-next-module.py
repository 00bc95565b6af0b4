#!/usr/bin/env python3
"""A module parses headers into a TreeMap that ignores case, and the job looks one up. The copy between the two modules
is a plain map, so the lookup misses, and wrong rows are published. The control is the same code as one module."""
from common import attempt, broken, build, verdict
from core_engine_lib import publish

build(
    "Types",
    """
  public record Response(long id, List<String> lines) {}
  public record Parsed(long id, Map<String, String> headers) {}
  public record Count(String type, long responses) {}

  public static final class Parse implements JobModule<Rows<Parsed>> {
    public Rows<Parsed> define(Pipeline p) {
      return p.input(Input.of("responses", Response.class, "id")).map(Parsed.class, response -> {
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        response.lines().forEach(line -> headers.put(line.split(": ")[0], line.split(": ")[1]));
        return new Parsed(response.id(), headers);
      });
    }
  }

  public void define(Pipeline p) {
    Rows<Parsed> parsed = p.parameters().flag("divided", false) ? p.include(Parse.class) : new Parse().define(p);
    p.output("types", parsed.groupBy(String.class, r -> r.headers().getOrDefault("Content-Type", "none"))
        .totals("types", Count.class), "type");
  }""",
)
RESPONSES = [
    {"id": i, "lines": [f"{name}: text/html"]}
    for i, name in enumerate(["Content-Type", "content-type", "CONTENT-TYPE"])
]
RIGHT = {"types": [{"type": "text/html", "responses": 3}]}
if (control := publish("whole", "Types", RESPONSES, ["types"])) != RIGHT:
    broken("the control gave", control)
got = publish("divided", "Types", RESPONSES, ["types"], "--param=divided=true")
if isinstance(got, str):
    verdict("module" not in got.lower(), f"the run of the divided job stopped: {got}")
verdict(
    got != RIGHT,
    (
        f"as one module the job gives {control}, and as two {got}; verify exits with"
        f" {attempt('verify', 'divided').returncode}"
    ),
)
