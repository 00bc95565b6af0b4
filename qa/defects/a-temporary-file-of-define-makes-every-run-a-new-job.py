#!/usr/bin/env python3
"""`define` unpacks a model with Files.createTempFile, and a step captures the path. The plan's hash leaves out the
scratch folder's name, but not the file's random name. So every process has another job: each `run` maps all records
again, and no approval of a hold ever counts. The control unpacks to a fixed name in `pipeline.scratch()`."""
import json

from common import attempt, broken, build, df, verdict
from changing_a_job_lib import add_resources, submit

build(
    "Scores",
    """
  record Doc(long id) {}
  record Score(long id, long score) {}

  public void define(Pipeline p) {
    try (var in = Scores.class.getResourceAsStream("/model.bin")) {
      var model = p.parameters().flag("fixed", false) ? p.scratch().resolve("model.bin") : java.nio.file.Files.createTempFile("model", ".bin");
      java.nio.file.Files.write(model, in.readAllBytes());
      p.output("scores", p.input(Input.of("docs", Doc.class, "id")).map(Score.class, doc -> new Score(doc.id(), model.toFile().length())), "id");
      p.expect("scores").shrinksAtMost(0.1);
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }""",  # noqa: E501
)
add_resources("job.jar", {"model.bin": "weights"})


def problems(fixed):
    if attempt(
        "init", fixed, "--pipeline", "Scores", "--jar", "job.jar", "--partitions", "2", f"--param=fixed={fixed}"
    ).returncode:
        return ["init refuses the job"] * (fixed == "true")
    submit(fixed, [{"id": i} for i in range(1000)])
    df("run", fixed)
    submit(fixed, [{"id": 1000}])
    second = json.loads(df("run", fixed, "--mode", "incremental", "--json"))
    submit(fixed, [{"id": i, "deleted": True} for i in range(500)])
    for _ in range(3):
        if is_published := attempt("run", fixed).returncode == 0:
            break
        df("approve", fixed, "--hold", json.loads(attempt("status", fixed, "--json").stdout)["holds"][0]["id"])
    return [f"one new record makes a {second['mode']} run ({second['reason']})"] * (
        "job changed" in second["reason"]
    ) + ["a batch is still held after two approvals"] * (not is_published)


if control := problems("true"):
    broken("the control gave", control)
found = problems("false")
verdict(found, "; ".join(found) or "the job is the same in every process, or is refused")
