#!/usr/bin/env python3
"""After a short outage of a REST catalog, one table lacks a version's tag for good, so a join by that tag fails. Or
a table that the job has dropped keeps its rows for good. Each time the sink ends up to date.

Promises: each version is a snapshot with one tag in all tables, and a caught-up target equals the tables.

Trigger: a gateway answers one commit with 503, and the next load of that table with its own 404, as an ingress
does while its backend restarts. For the dropped table, the one 404 is enough. The controls answer 503 in place of
404.

Cause: RestWarehouse.load takes any 404 for a missing table. IcebergSink.carryOut then passes over that table's
part, and the next `begin` forgets the decision. IcebergSink.commit leaves a dropped table out of the decision,
and of the noted tables. About 100 s.
"""

from common import broken, build, df, verdict
from sinks_lib import ask, iceberg_catalog, listen, new_store, publish, pyiceberg, sync

iceberg_catalog()
faults = []  # What is still to be answered, in this order: method, end of the path, status.


def gateway(request, body):
    if faults and request.command == faults[0][0] and request.path.split("?")[0].endswith(faults[0][1]):
        return faults.pop(0)[2], {"Content-Type": "text/html"}, b"<html>no backend</html>"
    status, answer = ask(8181, request.command, request.path, body or None)
    return status, {"Content-Type": "application/json"}, answer


def catch_up(store):
    for _ in range(3):
        if not (stop := sync(store)):
            return
    broken(stop)


def read(store, expression):
    return pyiceberg(f"""
from pyiceberg.catalog.rest import RestCatalog
table = RestCatalog("lake", uri="http://127.0.0.1:8181").load_table("{store}.twin")
print(json.dumps({expression}))""")


def outcome(store, status):
    """Returns the tags of the table twin, and its rows once the job has dropped it."""
    new_store(store, "Two", "iceberg:http://127.0.0.1:8182", "--option", f"namespace={store}")
    publish(store, [{"id": 1}])
    catch_up(store)
    publish(store, [{"id": 2}])
    publish(store, [{"id": 3}])
    faults.extend([("POST", "/twin", 503), ("GET", "/twin", status)])
    catch_up(store)
    tags = read(store, "sorted(set(table.refs()) - {'main'})")
    df("deploy", store, "--pipeline", "One", "--jar", "one.jar")
    df("run", store)
    faults.append(("GET", "/twin", status))
    catch_up(store)
    faults and broken("a fault did not strike", faults)
    return tags, read(store, "len(table.scan().to_arrow())")


listen(8182, gateway)
JOB = """record Item(long id) {} public void define(Pipeline p) {
  Rows<Item> items = p.input(Input.of("items", Item.class, "id")); p.output("items", items, "id"); %s }"""
build("Two", JOB % 'p.output("twin", items, "id");')
build("One", JOB % "", "one.jar")
WANTED = (["v1", "v2", "v3"], 0)
(found := outcome("control", 503)) == WANTED or broken("the control has", found)
found = outcome("store", 404)
verdict(found != WANTED, f"the table twin has the tags {found[0]} of 3 versions, and {found[1]} rows once dropped")
