#!/usr/bin/env python3
"""A server is frozen when a request to export version 1 reaches it. The client gives up, closes the connection, and has another server export version 1,
and later version 2, to the same folder. Both are confirmed. The first server wakes, reads the abandoned request, and exports version 1 over them: the
confirmed export of version 2 is deleted, with nobody told ("a fence against a rival or a sleeper"). In the control the server is
frozen as long, but gets no request."""
from common import *
import signal, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
build("Items", 'record Item(long id) {} public void define(Pipeline p) { p.output("items", p.input(Input.of("in", Item.class, "id")), "id"); }')
df("init", "store", "--pipeline", "Items", "--jar", "job.jar", "--partitions", "1")
for n in (1, 2):
    df("submit", "store", write("a.jsonl", [dict(id=n)]))
    df("run", "store")
os.mkdir("root")
servers = [subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "off", "--export-root", f"{WORK}/root", "--json"],
                            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for _ in range(2)]
atexit.register(lambda: [(it.kill(), it.wait()) for it in servers])
FIRST, SECOND = [json.loads(it.stdout.readline() or broken("no server"))["url"] for it in servers]


def export(url, version, out, timeout=60):
    try:
        return urllib.request.urlopen(urllib.request.Request(f"{url}/v1/versions/{version}/exports?out={WORK}/root/{out}", method="POST"), timeout=timeout).status
    except OSError as e:
        return e


def files_after(out, is_asked):
    files = lambda: sorted(os.path.basename(it) for it in glob.glob(f"root/{out}/items/*"))
    servers[0].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    if is_asked:
        export(FIRST, 1, out, timeout=6)
    (export(SECOND, 1, out), export(SECOND, 2, out)) == (200, 200) or broken("the second server did not export")
    confirmed = files()
    servers[0].send_signal(signal.SIGCONT)
    time.sleep(10)
    return confirmed, files()


export(FIRST, 1, "warm") == 200 or broken("the first server did not export")
confirmed, now = files_after("control", False)
confirmed == now != [] or broken("the control")
confirmed, now = files_after("out", True)
verdict(not now or not all(it.startswith("v2-") for it in now), f"confirmed {confirmed}; after the first server woke, the folder has {now}")
