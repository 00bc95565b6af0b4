#!/usr/bin/env python3
"""A server keeps 60 versions by `--keep-for 24h`. Its backup is restored by the runbook, whose replay has a plain `run`, here without a pin.
If server and backup were an earlier release's, as in step 1 of an upgrade, that run expires all but 48, and the rollback is refused. So does a plain `run` on the
upgraded store itself, before a new server has started. In the control this build has served. Needs $OLD_C24BA823."""
from common import *
import http.client, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_C24BA823") or broken("set OLD_C24BA823")
JAR = build("Items", 'record Item(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    PORT = free.getsockname()[1]


def ask(method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=100)
    connection.request(method, path, body)
    connection.getresponse().status == 200 or broken(path)


def trial(store, before):
    subprocess.run([before, "init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "1"], capture_output=True).returncode and broken("init")
    server = subprocess.Popen([before, "serve", store, "--port", str(PORT), "--every", "off", "--keep-for", "24h"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    for _ in range(600):
        try:
            ask("GET", "/v1/status")
            break
        except OSError:
            time.sleep(0.2)
    for n in range(60):
        ask("PUT", f"/v1/inputs/items/batches/{n}", json.dumps(dict(id=n)))
        ask("POST", "/v1/runs")
    subprocess.run([before, "backup", store, f"{store}-backup"], capture_output=True).returncode and broken("backup")
    server.terminate(), server.wait()
    df("backup", f"{store}-backup", f"{store}-restored")
    lost = []
    for target in (f"{store}-restored", store):
        kept = lambda: len(json.loads(df("history", target, "--limit", "100", "--json"))["versions"])
        had = kept()
        df("submit", target, write("later.jsonl", [dict(id=99)]))
        df("run", target)
        back = attempt("rollback", target, "--to", "5", "--confirm")
        print(f"  {target}: {had} versions before the run, {kept()} after. The rollback exits {back.returncode}. {back.stderr[:100]}", flush=True)
        lost += [target] * bool(back.returncode)
    return lost


trial("control", SCRIPT) and broken("the control")
lost = trial("upgraded", OLD)
verdict(bool(lost), f"versions that were replaced a minute ago have expired in {lost}")
