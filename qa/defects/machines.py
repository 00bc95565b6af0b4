"""A cluster whose machines are `node` processes on loopback addresses. The folder conf describes it."""
import atexit
import json
import os
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from typing import Any

from common import SCRIPT, df

SMALL = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
CONTROL, WORKERS = [f"127.0.2.{i}" for i in (1, 2, 3)], [f"127.0.1.{i}" for i in (1, 2, 3, 4)]
OPTIONS = ["--partitions", "2", "--jvm", f"server=-Xmx700m {SMALL}", "--jvm", f"namenode=-Xmx400m {SMALL}",
           "--set", "spark.executor.memory=700m"]
os.environ["DELTAFORGE_JAVA_OPTS"] = f"-Xmx512m {SMALL}"
nodes: dict[str, subprocess.Popen[bytes]] = {}
began = time.time()


def say(*what: object) -> None:
    print(f"{time.time() - began:4.0f}s", *what, flush=True)


def status() -> Any:
    return json.loads(df("cluster", "status", "conf", "--json"))


def name_store(name: str) -> None:
    with open("conf/cluster.toml") as old:
        lines = [line for line in old if not line.startswith("store")]
    with open("conf/cluster.toml", "w") as new:
        new.writelines([f'store = "{name}"\n', *lines])


def start() -> None:
    for host in CONTROL + WORKERS:
        with open(f"node-{host}.log", "a") as log:
            nodes[host] = subprocess.Popen([SCRIPT, "node", "conf/cluster.toml", "--dir", host, "--host", host],
                                           stdout=log, stderr=log)


def stop(hosts: Sequence[str] = ()) -> None:
    ending = [nodes.pop(host) for host in hosts or list(nodes)]
    for node in ending:
        node.terminate()
    for node in ending:
        node.wait()


def healthy(seconds: int = 150) -> bool:
    end = time.time() + seconds
    while not (now := status())["healthy"] and time.time() < end:
        time.sleep(2)
    if not now["healthy"]:
        say(now["problems"])
    return bool(now["healthy"])


def http(method: str, url: str, body: bytes | None = None, timeout: int = 60) -> tuple[int, Any]:
    try:
        request = urllib.request.Request(url, body, method=method)
        return 200, json.loads(urllib.request.urlopen(request, timeout=timeout).read())
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()[:400]
    except Exception as e:
        return 0, str(e)


atexit.register(stop)
