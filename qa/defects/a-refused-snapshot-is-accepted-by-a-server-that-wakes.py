#!/usr/bin/env python3
"""The first of two servers is frozen. `submit --snapshot` goes on to the second, which refuses it: "None of it was accepted. If that is what you want, submit it
again with --confirm". The operator does so, and a later batch adds one record and changes another. Then the first server wakes up, reads the request that had waited in its
socket, finds that the snapshot now deletes little, and accepts it. The later batch is undone. In the control the first server is frozen too, but is not asked."""
from common import *
import signal, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Items", 'record Item(long id, String text) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')


def serve(store):
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    url = f"http://127.0.0.1:{port}"
    df("status", url)
    return server, url


def outcome(asks_the_frozen):
    """The exit code of the first `submit --snapshot`, and the table in the end."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
    (first, first_url), (second, second_url) = serve(store), serve(store)
    df("submit", second_url, write("all.jsonl", [{"id": i, "text": "old"} for i in range(10)]))
    df("run", second_url)
    first.send_signal(signal.SIGSTOP)
    target = f"{first_url},{second_url}" if asks_the_frozen else second_url
    dump = write("dump.jsonl", [{"id": i, "text": "old"} for i in range(3)])
    answer = attempt("submit", target, dump, "--snapshot")
    print(answer.returncode, answer.stderr.strip())
    df("submit", target, dump, "--snapshot", "--confirm")
    df("submit", second_url, write("later.jsonl", [{"id": 0, "text": "new"}, {"id": 20, "text": "new"}]))
    df("run", second_url)
    first.send_signal(signal.SIGCONT)
    time.sleep(8)
    df("run", second_url)
    first.kill()
    second.kill()
    return answer.returncode, {row["id"]: row["text"] for row in rows(store, "t")}


RIGHT = {0: "new", 1: "old", 2: "old", 20: "new"}
if outcome(False) != (2, RIGHT):
    broken("the control failed")
code, table = outcome(True)
verdict(code == 2 and table != RIGHT, f"submit exited with {code}, and the table is {table}; it should be {RIGHT}")
