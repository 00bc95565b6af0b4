#!/usr/bin/env python3
"""A store is served by a service account, and backed up by root, as from cron. The store moves during the copy, so `backup` pins it, which is a few
commits to the retention log. When one of them is the first of an epoch (one in 32), root makes the epoch's folder, and the service account can
never commit there: no clean-up, pin, rollback or deployment works again. The script repeats the backup until the log has a new epoch.
In the control the service account makes the same backups. Needs root."""
from common import *
import http.client, socket, threading, time

if os.geteuid():
    broken("needs root")
os.umask(0o022)
os.chmod(WORK, 0o777)
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
SERVICE = dict(user=65534, group=65534, extra_groups=[])
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def after_backups(store, who):
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2", **SERVICE)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]

    def ask(method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request(method, path, body, {"DeltaForge-Up-To": "1000000"})
        answer = connection.getresponse()
        return answer.status, answer.read().decode()

    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **SERVICE)
    over = threading.Event()

    def produce():
        for n in range(20000):
            if over.wait(0.02):
                return
            ask("PUT", f"/v1/inputs/items/batches/b{n}", json.dumps(dict(id="a", n=n)))

    producer = threading.Thread(target=produce)
    try:
        for _ in range(600):
            try:
                ask("GET", "/v1/status")
                break
            except OSError:
                time.sleep(0.1)
        ask("PUT", "/v1/inputs/items/batches/first", '{"id": "a", "n": 0}'), ask("POST", "/v1/runs")
        for _ in range(24):  # The server's own commits, as its clean-ups make them, bring the log near the end of its epoch.
            ask("POST", "/v1/versions/1/pins?seconds=1")
        producer.start()
        for n in range(20):
            df("backup", store, f"{store}-backup-{n}", **who)
            if os.listdir(f"{store}/logs/upkeep") != ["0"]:
                break
        else:
            broken("the backups did not pin")
        over.set(), producer.join()
        ask("POST", "/v1/runs")
        answers = dict(clean=ask("POST", "/v1/cleanups?keep=48"), pin=ask("POST", "/v1/versions/2/pins?seconds=5"), rollback=ask("PUT", "/v1/rollbacks/undo?to=1"))
        return {name: (status, text[-160:]) for name, (status, text) in answers.items() if status >= 300}
    finally:
        over.set()
        server.kill()
        server.wait()


control = after_backups("control", SERVICE)
if control:
    broken("the control failed:", control)
failed = after_backups("store", {})
verdict(bool(failed), f"after root's backup, which exited 0, these requests to the server fail: {failed}")
