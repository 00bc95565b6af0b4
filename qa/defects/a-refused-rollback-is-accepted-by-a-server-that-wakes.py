#!/usr/bin/env python3
"""The first of two servers is frozen. `rollback` goes on to the second, which refuses it because it would undo a pending batch, and the command exits with 2.
The operator leaves it at that, and that batch and another are published. Then the first server wakes up, reads the request that had waited in its socket,
finds nothing pending, and accepts the rollback. The next run undoes both batches. In the control the first server is frozen too, but is not asked."""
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


def items(*ids):
    return write("batch.jsonl", [{"id": i, "text": "x"} for i in ids])


def outcome(asks_the_frozen):
    """The exit code of `rollback`, and the ids that the table has in the end."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
    (first, first_url), (second, second_url) = serve(store), serve(store)
    for batch in (items(1, 2, 3, 4, 5, 6), None):
        df("submit", second_url, batch or items(7))
        df("run", second_url)
    df("submit", second_url, items(8))
    first.send_signal(signal.SIGSTOP)
    answer = attempt("rollback", f"{first_url},{second_url}" if asks_the_frozen else second_url, "--to", "1")
    print(answer.returncode, answer.stderr.strip())
    df("submit", second_url, items(9))
    df("run", second_url)
    first.send_signal(signal.SIGCONT)
    time.sleep(8)
    df("run", second_url)
    first.kill()
    second.kill()
    return answer.returncode, sorted(row["id"] for row in rows(store, "t"))


ALL = list(range(1, 10))
if outcome(False) != (2, ALL):
    broken("the control failed")
code, ids = outcome(True)
verdict(code == 2 and ids != ALL, f"rollback exited with {code}, and of the records 1 to 9 the table has {ids}")
