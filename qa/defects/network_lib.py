"""A cluster in the folder c, and rules that cut its links."""
import atexit
import http.client
import json
import os
import subprocess

from common import attempt, broken, df

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
SMALL = ["--set", "spark.executor.memory=1g",
         "--jvm", "server=-Xmx700m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1", "--jvm", "namenode=-Xmx512m"]
atexit.register(attempt, "cluster", "down", "c")


def daemons():
    return {p["name"]: p for p in json.loads(df("cluster", "status", "c", "--json"))["processes"]}


def up(*options):
    df("cluster", "up", "c", "--wait", "240", *options, *SMALL)
    for line in df("cluster", "env", "c").splitlines():
        name, value = line.removeprefix("export ").split("=", 1)
        os.environ[name] = value.strip("'")
    return os.environ["DELTAFORGE_STORE"], [url[7:] for url in os.environ["DELTAFORGE_SERVERS"].split(",")]


def call(address, method, path, body=None, timeout=60):
    connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        connection.request(method, path, body)
        answer = connection.getresponse()
        return answer.status, answer.getheader("Location") or answer.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return None, repr(e)
    finally:
        connection.close()


def nft(rules):
    if subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode:
        broken("nft")
