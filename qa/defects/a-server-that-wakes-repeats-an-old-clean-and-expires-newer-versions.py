#!/usr/bin/env python3
"""The first of two servers is frozen. `clean --keep 1` goes on to the second, and ends with 0. Its option holds for that command only, so the four versions that are
published after it are to be kept, among the last 48. Then the first server wakes up, reads the request that had waited in its socket, and expires all but the newest.
Nobody can roll back to them, or follow their changes. In the control the first server is frozen too, but is not asked."""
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
    """The versions that are kept in the end."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
    (first, first_url), (second, second_url) = serve(store), serve(store)
    for version in range(1, 7):
        df("submit", second_url, write("batch.jsonl", [{"id": 1, "text": str(version)}]))
        df("run", second_url)
        if version == 2:
            first.send_signal(signal.SIGSTOP)
            df("clean", f"{first_url},{second_url}" if asks_the_frozen else second_url, "--keep", "1")
    first.send_signal(signal.SIGCONT)
    time.sleep(8)
    first.kill()
    second.kill()
    return sorted(it["version"] for it in json.loads(df("history", store, "--json"))["versions"])


if outcome(False) != [2, 3, 4, 5, 6]:
    broken("the control failed")
kept = outcome(True)
verdict(not {3, 4, 5, 6} <= set(kept), f"of the versions 3 to 6, which came after the clean-up, {[it for it in kept if it > 2]} are kept")
