#!/usr/bin/env python3
"""A job reads an undeclared file. Beside the constructor that a server uses, it has one that takes a fake service,
as docs/reference/job-access.md advises. `JobCheck.of(new TheJob())`, with no argument, then runs without the guard
and passes, though every real run is refused. The control has one constructor."""
import subprocess
from common import WORK, attempt, broken, df, verdict, write
from platforms_lib import with_test_kit

write("stop-words.txt", ["the"])
seen = with_test_kit(
    """
  public record Text(String id, String text) {}
  static void define(Pipeline p, java.util.function.UnaryOperator<String> service) {
    p.output("out", p.input(Input.of("texts", Text.class, "id")).map(Text.class, it -> new Text(it.id(), service.apply(it.text()) + new java.io.File("%s/stop-words.txt").length())), "id");
  }
  public static class One implements Job { public void define(Pipeline p) { Main.define(p, String::strip); } }
  public static class Two implements Job {
    private final java.util.function.UnaryOperator<String> service;
    public Two() { this(String::strip); }
    Two(java.util.function.UnaryOperator<String> fake) { service = fake; }
    public void define(Pipeline p) { Main.define(p, service); }
  }
  public static void main(String[] none) {
    show("one", () -> JobCheck.of(new One()).trials(2).run());
    show("two", () -> JobCheck.of(new Two()).trials(2).run());
  }
"""  # noqa: E501
    % WORK
)
"undeclared file" in seen["one"] or broken("the control was not refused:", seen)
subprocess.run(["jar", "cf", "job.jar", "-C", "kit", "."], check=True)
df("init", "store", "--pipeline", "Main$Two", "--jar", "job.jar", "--partitions", "2")
df("submit", "store", write("a.jsonl", [{"id": "1", "text": "x"}]))
"undeclared file" in attempt("run", "store").stderr or broken("a real run was not refused")
verdict(seen["two"] == "passed", f"a real run refuses the job, and JobCheck says: {seen['two']}")
