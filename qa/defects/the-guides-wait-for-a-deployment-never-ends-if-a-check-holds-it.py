"""Runs the loop that "Changing a job" prints, to wait for a deployment. If a check holds the deployment, its state
stays `building`, so the loop waits for ever, and prints nothing."""
import os
import re
import subprocess
from pathlib import Path

from common import ROOT, SCRIPT, broken, build, df, verdict
from user_trial_lib import init, publish, serving

loop = re.search(
    r"To wait[^`]*`status`.*?```sh\n(.*?)```", Path(ROOT, "docs/guides/changing-a-job.md").read_text(), re.S
)
if not loop:
    broken("the guide has no such loop")
LOOP = loop[1]


def deploy_and_wait(url: str, least: str) -> int:
    df("deploy", "store", "--jar", "job.jar", "--param", f"least={least}")
    variables = dict(os.environ, SERVERS=url, PATH=f"{os.path.dirname(SCRIPT)}:{os.environ['PATH']}")
    return subprocess.run(["timeout", "45", "bash", "-c", LOOP], env=variables).returncode


build(
    "Copy",
    """record R(String k, String v) {}
  public void define(Pipeline p) {
    String least = p.parameters().string("least", "a");
    p.output("t", p.input(Input.of("r", R.class, "k")).filter(r -> r.k().compareTo(least) >= 0), "k");
    p.expect("t").shrinksAtMost(0.5);
  }""",
)
publish(init("store"), **dict.fromkeys("abcdef", "1"))
with serving("store") as servers:
    if code := deploy_and_wait(servers, "b"):
        broken("in the control, the loop exited with", code)
    code = deploy_and_wait(servers, "f")
    if "A check holds" not in df("status", servers):
        broken("the deployment is not held")
verdict(
    code in (0, 124),
    "a check holds the deployment, and the loop " + ("still waits after 45 s" if code == 124 else f"exits with {code}"),
)
