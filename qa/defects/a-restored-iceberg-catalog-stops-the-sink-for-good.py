#!/usr/bin/env python3
"""A REST catalog's database is restored from a copy that is 20 versions old, which is under a minute. The sink keeps
48 versions, and files for an hour more. But it has had the catalog delete all but 16 metadata files, so the restored
catalog names files that are gone. No table can be loaded, and neither `sink sync` nor `--reload` nor adding the sink
again mends that. The control restores a copy that is 3 versions old. The catalog is Iceberg's own. About 60 s."""
import json
import os
import shutil
from common import broken, build, df, verdict
from journal_leads_lib import http, java, log_of, serve, spawn, until

jar = build(
    "Docs",
    """public record Doc(long id) {}
  public void define(Pipeline p) { p.output("docs", p.input(Input.of("docs", Doc.class, "id")), "id"); }""",
)


def recovers(versions, port):
    store, lake, address = f"store{versions}", os.path.abspath(f"lake{versions}"), f"http://127.0.0.1:{port + 100}"
    os.mkdir(lake)

    def start_catalog():
        process = spawn("catalog", java("dev.deltaforge.connectors.IcebergCatalog", lake, str(port + 100)))
        until(60, lambda: http("GET", f"{address}/v1/config")[0] == 200) or broken(log_of("catalog"))
        return process

    def publish(key):
        if http("PUT", f"{url}/v1/inputs/docs/batches/b{key}", b'{"id": %d}' % key)[0] not in (200, 201, 202):
            broken("a batch was refused")
        if (ran := http("POST", f"{url}/v1/runs"))[0] != 200:
            broken(ran)

    catalog = start_catalog()
    df("init", store, "--pipeline", "Docs", "--jar", jar, "--partitions", "2")
    server, url = serve(store, port, "--every", "off")
    add, sync = ["sink", "add", url, "lake", "--to", f"iceberg:{address}"], ["sink", "sync", url, "lake"]
    publish(0)
    df(*add)
    df(*sync)
    shutil.copy(f"{lake}/catalog.db", "copy.db")
    for key in range(1, versions + 1):
        publish(key)
    df(*sync)
    catalog.kill()
    catalog.wait()
    shutil.copy("copy.db", f"{lake}/catalog.db")
    catalog = start_catalog()
    publish(versions + 1)
    for remedy in ("sync", "reload", "add again"):
        if remedy == "add again":
            df("sink", "remove", url, "lake")
            df(*add)
        # The command would repeat this request for two minutes.
        status, answer = http(
            "POST",
            f"{url}/v1/sinks/lake/syncs?reload={json.dumps(remedy == 'reload')}",
            headers={"DeltaForge-Up-To": str(http("GET", f"{url}/v1/sinks")[1].get("revision", 0))},
        )
        print(f"{versions} versions, {remedy}:", status, "" if status == 200 else str(answer)[:150], flush=True)
        status, table = http("GET", f"{address}/v1/namespaces/deltaforge/tables/docs")
        if mended := status == 200 and f"v{versions + 2}" in table["metadata"]["refs"]:
            break
    server.kill()
    catalog.kill()
    return mended


if not recovers(3, 8080):
    broken("the control did not recover")
mended = recovers(20, 8081)
verdict(
    not mended,
    (
        "the sink went on"
        if mended
        else "the restored catalog names deleted files, and no command of the sink mends its tables"
    ),
)
