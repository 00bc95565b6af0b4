#!/usr/bin/env python3
"""A snapshot in the inbox passes its guard, and its folder is taken. Another producer's batch comes before the commit, so the guard is asked again, and refuses.
The refused folder is no longer in the inbox, and to submit it with a confirmation under another id finds nothing. No fault is needed.
The control is the same refusal, with the other producer's batch before the snapshot."""
from common import *
import socket, threading, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=3"
df("init", "store", "--pipeline", "J", "--partitions", "2", "--jar", build("J", 'record R(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", R.class, "id")), "id"); }'))
STORE = os.path.realpath("store")
with socket.create_server(("127.0.0.1", 0)) as free:
    URL = f"http://127.0.0.1:{free.getsockname()[1]}"
atexit.register(subprocess.Popen([SCRIPT, "serve", STORE, "--every", "off", "--port", URL.rsplit(":")[-1]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
df("status", URL)


def send(path, keys=(), method="PUT"):
    body = "".join('{"id":%d}\n' % key for key in keys).encode()
    try:
        return 200, json.load(urllib.request.urlopen(urllib.request.Request(f"{URL}/v1/inputs/in/batches/{path}", body, method=method)))
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)["detail"]


def snapshot(name, delay):
    """The other batch is sent so many seconds after the snapshot, or before it."""
    send(f"reset-{name}?snapshot=true&confirm=true", range(10))
    folder = os.path.dirname(write(f"{STORE}/inbox/{name}/a.jsonl", [{"id": key} for key in range(10)]))
    other = threading.Timer(delay or 0, send, (f"other-{name}", range(100, 200)))
    other.start()
    if delay is None:
        other.join()
    status, answer = send(f"{name}/takeover?snapshot=true&from={folder}", method="POST")
    other.join()
    return status, answer, folder


status, answer, folder = snapshot("control", None)
if status != 400 or not os.path.exists(folder):
    broken("the control failed", answer)
for i in range(400):
    status, answer, folder = snapshot(f"day{i}", i % 40 / 2000)
    if status == 400 and not os.path.exists(folder):
        again = attempt("submit", STORE, folder, "--snapshot", "--confirm")
        verdict(True, f"try {i} was refused, and its folder has left the inbox: {answer!r}. With --confirm: exit {again.returncode}, {again.stderr!r}")
verdict(False, "every refused snapshot stayed in the inbox")
