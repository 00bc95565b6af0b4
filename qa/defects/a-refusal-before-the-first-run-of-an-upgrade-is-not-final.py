#!/usr/bin/env python3
"""As a-refused-snapshot-is-accepted-by-a-server-that-wakes, on a store that c24ba823 ($OLD_C24BA823) made, before this release has published a version. This release has
accepted a batch, so the earlier one is shut out already. Yet no refusal is noted, and the server that wakes accepts the refused snapshot over a later batch. In the control a run comes first."""
from common import *
import signal, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_C24BA823") or broken("needs OLD_C24BA823")
JAR = build("Items", 'record Item(long id, String text) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')
old = lambda *args: subprocess.run([OLD, *args], capture_output=True).returncode


def serve(store):
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    url = f"http://127.0.0.1:{port}"
    df("status", url)
    return server, url


def outcome(runs_first):
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    everything = write("all.jsonl", [{"id": i, "text": "old"} for i in range(10)])
    (old("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2") or old("submit", store, everything) or old("run", store)) and broken("the earlier release")
    (first, first_url), (second, second_url) = serve(store), serve(store)
    df("submit", second_url, everything)
    if runs_first:
        df("run", second_url)
    old("status", store) or broken("the earlier release is not shut out")
    first.send_signal(signal.SIGSTOP)
    dump = write("dump.jsonl", [{"id": i, "text": "old"} for i in range(3)])
    attempt("submit", f"{first_url},{second_url}", dump, "--snapshot").returncode == 2 or broken("the snapshot was not refused")
    df("submit", second_url, dump, "--snapshot", "--confirm")
    df("submit", second_url, write("later.jsonl", [{"id": 0, "text": "new"}, {"id": 20, "text": "new"}]))
    first.send_signal(signal.SIGCONT)
    time.sleep(15)
    df("run", second_url)
    first.kill(), second.kill()
    return {row["id"]: row["text"] for row in rows(store, "t")}


RIGHT = {0: "new", 1: "old", 2: "old", 20: "new"}
outcome(True) == RIGHT or broken("the control")
table = outcome(False)
verdict(table != RIGHT, f"the snapshot was refused with exit 2, and the table is {table}; it should be {RIGHT}")
