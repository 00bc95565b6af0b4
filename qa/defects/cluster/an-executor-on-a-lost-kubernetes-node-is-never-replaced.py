#!/usr/bin/env python3
"""A node of Kubernetes loses power. Its executor falls silent, the leader gives it up and deletes its pod, and with
no kubelet to confirm that, the pod stays Running and Terminating. It still counts as one of the executors that were
asked for, so none comes in its place. In the control the executor's process is killed on a sound node. Needs root,
MinIO, Helm and Kubernetes' control plane."""
import json
import signal
import time
from common import ROOT, broken, df, until, verdict, write
from platforms_lib import Kubernetes, TOKEN, call

k = Kubernetes(ROOT, "kube")
df("init", "s3://bucket/index", "--pipeline", "webindex", "--partitions", "6")
k.install("servers.replicas=1", "spark.maxExecutors=3", r"spark.conf.spark\.deltaforge\.preferredWorkers=2")
server = k.servers()[0]


def workers():
    status, text = call("GET", f"{server}/v1/workers", token=TOKEN)
    return {it.split("/")[0] for it in json.loads(text)["workers"]} if status == 200 else set()


def publish(n):
    df("submit", server, write(f"{n}.jsonl", [{"url": f"http://a.com/{n}", "html": f"word{n}"}]))
    df("run", server)


def is_replaced(fault, seconds):
    address = min(workers())
    fault(next(name for name, own in list(k.pods.items()) if own["address"] == address))
    began = time.time()
    until(lambda: address not in workers(), 60) or broken("the leader did not give the executor up")
    publish(address)
    replaced = until(lambda: len(workers() - {address}) == 2, seconds)
    print(f"after {time.time() - began:.0f} s the workers are", workers())
    return replaced


until(lambda: len(workers()) == 2, 90) or broken("no two executors")
publish("first")
is_replaced(lambda name: k.signal(name, signal.SIGKILL), 75) or broken("the control's executor was not replaced")
replaced = is_replaced(k.lose_machine_of, 75)
print(k.run("kubectl", "get", "pods").stdout)
verdict(
    not replaced,
    "the executor of the lost node "
    + ("was replaced" if replaced else "has no replacement 75 s after the leader gave it up and made a run"),
)
