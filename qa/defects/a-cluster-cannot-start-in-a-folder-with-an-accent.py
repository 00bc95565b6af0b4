#!/usr/bin/env python3
"""The cluster's folder has a letter outside ASCII in its path, as under /home/josé. ZooKeeper reads another path
from its settings, and never starts. The control's folder has only a space. Needs MinIO."""
from common import attempt, broken, verdict
from platforms_lib import SMALL, start_minio

start_minio()


def up(folder, prefix):
    done = attempt(
        "cluster",
        "up",
        folder,
        "--store",
        f"s3://bucket/{prefix}",
        "--workers",
        "1",
        "--partitions",
        "2",
        "--wait",
        "80",
        "--jvm",
        f"server=-Xmx600m {SMALL}",
        "--set",
        "spark.executor.memory=600m",
        "--serve-option=--standby=false",
    )
    attempt("cluster", "down", folder)
    return done


control = up("jose m/cluster", "control")
control.returncode and broken(control.stderr[-600:])
done = up("josé m/cluster", "accent")
verdict(
    done.returncode not in (0, 2),
    f"`cluster up` exits with {done.returncode}. "
    + " ".join(it for it in done.stderr.splitlines() if it.startswith("deltaforge:")),
)
