#!/usr/bin/env python3
"""On a team's own HDFS, with its default permissions, a service account serves a store, and HDFS's superuser backs
it up, as from cron. The store moves during the copy, so `backup` pins it. When that commit starts an epoch of the
retention log, the superuser owns the epoch's folder, and the server can never commit there: no clean-up, pin or
rollback works again. a-backup-by-root-stops-the-stores-clean-up.py is the same on a local disk, where it was fixed.
In the control the service account makes the backups. Needs root."""
import json
import os
import subprocess
import threading
from common import SCRIPT, WORK, attempt, broken, build, df, until, verdict
from platforms_lib import call, start_hdfs

os.umask(0o022)
os.chmod(WORK, 0o777)
os.environ["DELTAFORGE_JAVA_OPTS"] += f" -Djava.io.tmpdir={WORK}"
SERVICE = dict(user=65534, group=65534, extra_groups=[])
JAR = build(
    "Items",
    """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)
hdfs = start_hdfs()
hdfs("PUT", "/team?op=MKDIRS")
hdfs("PUT", "/team?op=SETOWNER&owner=nobody")[0] == 200 or broken("cannot make the team's folder")


def after_backups(name, port, who):
    store = f"hdfs://127.0.0.1:8020/team/{name}"
    ask = lambda method, path, body=None, headers={}: call(  # noqa: E731
        method, f"http://127.0.0.1:{port}{path}", body, headers=headers
    )
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2", **SERVICE)
    server = subprocess.Popen(
        [SCRIPT, "serve", store, "--port", str(port), "--every", "off"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        **SERVICE,
    )
    until(lambda: ask("GET", "/v1/status")[0] == 200, 60) or broken("the server did not start")
    ask("PUT", "/v1/inputs/items/batches/first", '{"id": "a", "n": 0}')
    (first := ask("POST", "/v1/runs"))[0] == 200 or broken(first)
    for _ in range(
        27
    ):  # The server's own commits, as its clean-ups make them, bring the log near the end of its epoch.
        ask("POST", "/v1/versions/1/pins?seconds=1")
    over = threading.Event()

    def produce():
        for n in range(800):
            if over.wait(0.15):
                return
            ask("PUT", f"/v1/inputs/items/batches/b{n}", json.dumps(dict(id="a", n=n)))

    producer = threading.Thread(target=produce, daemon=True)
    producer.start()

    def epochs():
        return {
            it["pathSuffix"]: it["owner"]
            for it in json.loads(hdfs("GET", f"/team/{name}/logs/upkeep?op=LISTSTATUS")[1])["FileStatuses"][
                "FileStatus"
            ]
        }

    list(epochs()) == ["0"] or broken("the log has a second epoch already")
    for n in range(10):
        done = attempt("backup", store, f"{name}-backup-{n}", **who)
        if done.returncode and who:
            broken(done.stderr)
        if done.returncode or list(epochs()) != ["0"]:  # To refuse the superuser is right too.
            break
    else:
        who and broken("the backups did not pin")
    over.set(), producer.join()
    print(name, "after", n + 1, "backups; the epochs belong to", epochs())
    ask("POST", "/v1/runs")
    answers = dict(
        clean=ask("POST", "/v1/cleanups?keep=48", headers={"DeltaForge-Up-To": "1000000"}),
        pin=ask("POST", "/v1/versions/2/pins?seconds=5"),
        rollback=ask("PUT", "/v1/rollbacks/undo?to=1"),
    )
    server.kill()
    return {what: (status, text[-330:]) for what, (status, text) in answers.items() if status != 200}


control = after_backups("control", 8081, SERVICE)
control and broken("the control failed:", control)
failed = after_backups("store", 8082, {})
verdict(failed, f"after the superuser's backup these requests to the server fail: {failed}")
