#!/usr/bin/env python3
"""A deployment declares a column that the table has always had. No version may have null there, with or without a
server, and the job must go live once the source is reloaded. The server is killed while it holds the cutover."""
import json
from typing import Any

from common import attempt, broken, df, until, verdict
from kafka_values_lib import DEBEZIUM, event
from sources_lib import Kafka, copier, follow, serve, sync, table

kafka = Kafka()
NARROW, WIDE = copier("long id"), copier("long id, Optional<Long> n", jar="wide.jar")


def begin(store: str) -> None:
    follow(store, NARROW, kafka.create(store), *(word for it in DEBEZIUM for word in ("--option", it)))
    kafka.raw(store, [event(1, "int64", 7)])
    sync(store) and broken("the first read")
    df("run", store)


def state(target: str) -> Any:
    return json.loads(df("status", target, "--json")).get("deployment", {}).get("state", "live")


def require_held(target: str) -> None:
    until(lambda: state(target) != "building", 60)
    state(target) == "held" or verdict(True, f"the job is {state(target)}, and has {table(target)}")


def require_filled(target: str) -> None:
    until(lambda: state(target) == "live", 120) or verdict(True, f"after the reload the job is {state(target)}")
    table(target) == {1: 7} or verdict(True, f"after the reload the job has {table(target)}")


begin("alone")
print(attempt("deploy", "alone", *WIDE, "--wait"), attempt("run", "alone").stderr, sep="\n")
require_held("alone")
sync("alone", "--reload") and broken("the reload")
df("run", "alone")
require_filled("alone")

begin("served")
server = serve("served", 8080, "--every", "now")
df("deploy", "served", *WIDE)
require_held(server.url)
server.kill(), server.wait()
server = serve("served", 8081, "--every", "now")
require_held(server.url)
sync(server.url, "--reload") and broken("the reload")
require_filled(server.url)
verdict(False, "both cutovers waited for the reload")
