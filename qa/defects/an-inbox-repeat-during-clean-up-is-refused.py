#!/usr/bin/env python3
"""An inbox batch is accepted, and its producer repeats the request, as after a lost answer. If the clean-up after its run comes at that moment, the repeat gets 404,
"The store has no inbox/…", where it must be a duplicate. Other producers' staged files widen the window. The control repeats before the run, and after its clean-up."""
from common import *
import socket, threading, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=3"
df("init", "store", "--pipeline", "J", "--partitions", "2", "--jar", build("J", 'record R(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", R.class, "id")), "id"); }'))
STORE = os.path.realpath("store")
with socket.create_server(("127.0.0.1", 0)) as free:
    URL = f"http://127.0.0.1:{free.getsockname()[1]}"
atexit.register(subprocess.Popen([SCRIPT, "serve", STORE, "--every", "off", "--port", URL.rsplit(":")[-1]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
df("status", URL)


def post(path, body=b""):
    try:
        return 200, json.load(urllib.request.urlopen(urllib.request.Request(f"{URL}/v1/{path}", body)))
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)["detail"]


def refusals(name, overlaps):
    """Returns the refusals among the repeats of one accepted batch."""
    folder = os.path.dirname(write(f"{STORE}/inbox/{name}/a.jsonl", [{"id": 1}]))
    take = lambda: post(f"inputs/in/batches/{name}/takeover?from={folder}")
    if take()[0] != 200:
        broken("the first try failed")
    answers = [take()]
    run = threading.Thread(target=lambda: (post("runs"), post("cleanups")))
    run.start()
    while overlaps and run.is_alive():
        answers.append(take())
    run.join()
    return [answer for answer in answers + [take()] if 400 <= answer[0] < 500]


for _ in range(300):
    post("inputs/in/files", b'{"id":0}\n')
if any(refusals(f"control{i}", False) for i in range(20)):
    broken("the control failed")
for i in range(150):
    if found := refusals(f"day{i}", True):
        verdict(True, f"a repeat of accepted batch {i} got {found[0]}")
verdict(False, "every repeat was a duplicate")
