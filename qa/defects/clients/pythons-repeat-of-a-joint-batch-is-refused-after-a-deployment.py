#!/usr/bin/env python3
"""Python's `submit_all` stages its files without the batch's id. So after a deployment, the repeat of an accepted
batch is refused, and can be told that none of it was accepted. `submit`, and the command, get a duplicate."""
import json

from common import broken, build, df, until, verdict, write
from servers_lib import Server, python_client

deltaforge = python_client()


def job(jar, fields, check):
    return build(
        "Two",
        f"""record Doc(long id, String text{fields}) {{}}
      record Grant(long id, String user) {{}}
      public void define(Pipeline p) {{
        p.output("docs", p.input(Input.of("docs", Doc.class, "id")), "id");
        p.output("grants", p.input(Input.of("grants", Grant.class, "id"){check}), "id"); }}""",
        jar,
    )


def deploy(jar):
    df("deploy", "store", "--jar", jar)
    until(lambda: "deployment" not in client.status(), 60) or broken("the job did not go live", client.status())


def repeat():
    try:
        return "a duplicate" if client.submit_all(BATCH, id="joint")["duplicate"] else "accepted twice"
    except deltaforge.DeltaForgeError as e:
        return f"{e.code}: {' '.join(e.detail.split())}"


def control():
    files = [f"{name}={write(name + '.jsonl', records)}" for name, records in BATCH.items()]
    json.loads(df("submit", server.url, "--id", "joint", "--json", "--into", *files))["duplicate"] or broken(
        "the command's repeat"
    )
    for name, records in BATCH.items():
        client.submit(records, input=name, id=name)["duplicate"] or broken("the repeat by `submit`")


BATCH = {"docs": [{"id": 1, "text": "a", "lang": "en"}], "grants": [{"id": 1, "user": "*"}]}
df("init", "store", "--pipeline", "Two", "--jar", job("1.jar", "", ""), "--partitions", "2")
server = Server("store", "--every", "now").started()
client = deltaforge.Client(server.url)
client.submit_all(BATCH, id="joint")
for name, records in BATCH.items():
    client.submit(records, input=name, id=name)
client.run()
repeat() == "a duplicate" or broken("a repeat without a deployment is no duplicate")

deploy(job("2.jar", "", '.checkingRecords(g -> g.user().equals("*") ? Optional.of("name a user") : Optional.empty())'))
control()
checked = repeat()
deploy(job("3.jar", ", Optional<String> lang", ""))
control()
widened = repeat()
verdict(
    {checked, widened} != {"a duplicate"},
    (
        f"the repeat of an accepted batch by submit_all is, after a new check, «{checked}», and after a new field,"
        f" «{widened}»"
    ),
)
