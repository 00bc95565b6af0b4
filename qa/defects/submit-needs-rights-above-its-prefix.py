#!/usr/bin/env python3
"""A team has the documented rights: objects under its own prefix, and listing the bucket. To find a table's log,
`submit` and a source look for objects in every folder above the files, and fail where they may not look. The
controls have the rights for the whole bucket."""
from common import attempt, broken, build, df, verdict
from outside_contracts_lib import Minio

server = Minio()
build(
    "Items",
    """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)
server.put("teams/search/monday/a.jsonl", dict(id="a"))
URL = "s3://crawls/teams/search/monday"


def trial(name, objects, **listing):
    rights = server.credentials(
        dict(
            Action=["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"],
            Resource=[f"arn:aws:s3:::crawls/{objects}"],
        ),
        dict(Action=["s3:ListBucket"], Resource=["arn:aws:s3:::crawls"], **listing),
        dict(Action=["s3:ListBucketMultipartUploads"], Resource=["arn:aws:s3:::crawls"]),
    )
    df("init", name, "--pipeline", "Items", "--jar", "job.jar", "--partitions", "1")
    df("source", "add", name, "in", "--from", URL)
    tries = dict(
        submit=attempt("submit", name, URL, env=rights), source=attempt("source", "sync", name, "in", env=rights)
    )
    return [
        f"{name}, {command}: {done.stderr.strip().splitlines()[-1][:150]}"
        for command, done in tries.items()
        if done.returncode
    ]


if control := trial("control", "*"):
    broken("the control gave", control)
found = trial("documented", "teams/search/*") + trial(
    "narrow-listing", "teams/search/*", Condition=dict(StringLike={"s3:prefix": ["teams/search/*"]})
)
verdict(found, "; ".join(found) or "the files were accepted")
