#!/usr/bin/env python3
"""`follow(consumer=…)` saves its consumer only after the first step has been applied. That step is the whole table,
and so the longest. Clean-up expires its version meanwhile, and `follow` raises EXPIRED, at every new start too."""
from common import broken, verdict
from clients_record_lib import Server, http, init, python_client, within

deltaforge = python_client()
init("store")
server = Server("store", "--every", "now")  # With the default --keep 48.
client, ids = deltaforge.Client(server.url), iter(range(10**6))


def publish(versions):
    for _ in range(versions):
        client.wait_for(client.submit([{"id": next(ids), "text": "x"}])["input_version"])


def follow(name, slow_step):
    """50 versions are published while the follower applies one of its steps."""
    try:
        for number, step in enumerate(client.follow("items", consumer=name)):
            if number == 2:
                return "goes on"
            publish(50 if number == slow_step else 1)
            within(
                4 * (number == slow_step),
                lambda: http("GET", f"{server.url}/v1/versions/{step.position.version}")[0] == 410,
            )
    except deltaforge.DeltaForgeError as e:
        return f"{e.code}: {e.detail}"
    finally:
        http("DELETE", f"{server.url}/v1/consumers/{name}")


publish(1)
(control := follow("control", slow_step=1)) == "goes on" or broken("with a slow second step:", control)
found = follow("mirror", slow_step=0)
verdict(found != "goes on", f"a named follower whose first step takes 50 versions: {found}")
