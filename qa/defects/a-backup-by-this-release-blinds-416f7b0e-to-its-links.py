#!/usr/bin/env python3
"""416f7b0e serves a store whose input/ is a link, and this build backs it up, as the runbook allows. The backup's pin rewrites the folder's mark in a form that
416f7b0e cannot parse. `moved`: a store that was once moved and confirmed is refused by its own release at the next start. `copied`: a `cp -r` of the stopped store
is no longer refused, and its clean-up deletes the original's input. In the controls 416f7b0e makes the backup. Needs $OLD_416F7B0E."""
from common import *
import http.client, socket, threading, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx600m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_416F7B0E") or broken("set OLD_416F7B0E")
JAR = build("Items", 'record Item(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')
old = lambda *args: subprocess.run([OLD, *args], capture_output=True, text=True)


def served_and_backed_up(store, by, moved):
    old("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "1").returncode and broken("init")
    os.makedirs(f"{store}/input", exist_ok=True)
    os.rename(f"{store}/input", f"{store}-input"), os.symlink(f"{WORK}/{store}-input", f"{store}/input")
    if moved:  # What mv does between two disks.
        time.sleep(0.3)
        subprocess.run(f"cp -a {store} {store}.new && rm -r {store} && mv {store}.new {store} && touch {store}/take-over-links", shell=True, check=True)
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    server = subprocess.Popen([OLD, "serve", store, "--port", str(port), "--every", "now", "--keep", "2"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    sent, done = [], threading.Event()

    def produce():
        for n in range(5000):
            if done.wait(0.02):
                return
            try:
                connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
                connection.request("PUT", f"/v1/inputs/items/batches/{n}", json.dumps(dict(id=n)))
                connection.getresponse().status == 200 and sent.append(n)
            except OSError:
                time.sleep(0.2)

    producer = threading.Thread(target=produce, daemon=True)
    producer.start()
    while len(sent) < 20:
        producer.is_alive() or broken("the server")
        time.sleep(0.2)
    backup = subprocess.run([by, "backup", store, f"{store}-backup"], capture_output=True, text=True)
    backup.returncode and broken(backup.stderr)
    done.set(), producer.join(), time.sleep(3), server.terminate(), server.wait()
    print(" ", store, "mark:", os.getxattr(f"{store}-input", "user.deltaforge.owner"), flush=True)


def moved(store, by):
    served_and_backed_up(store, by, True)
    run = old("submit", store, write("one.jsonl", [dict(id=-1)]))
    print(" ", store, "its own release exits", run.returncode, run.stderr[:200], flush=True)
    return run.returncode != 0


def copied(store, by):
    served_and_backed_up(store, by, False)
    subprocess.run(["cp", "-r", store, f"{store}-copy"], check=True)
    exits = []
    for n in range(3):
        exits.append(old("submit", f"{store}-copy", write("one.jsonl", [dict(id=-1 - n)]), "--snapshot", "--confirm").returncode)
        old("run", f"{store}-copy", "--keep", "1", "--mode", "full")
    verify = old("verify", store)
    print(" ", store, "the copy's submits exit", exits, "and the original's verify", verify.returncode, verify.stderr[-250:] * bool(verify.returncode), flush=True)
    return verify.returncode != 0 or 0 in exits


cases = [case for case in (moved, copied) if case.__name__ in os.environ.get("CASES", "moved,copied")]
any([case(f"control-{case.__name__}", OLD) for case in cases]) and broken("a control")
found = [case.__name__ for case in cases if case(case.__name__, SCRIPT)]
verdict(found, f"after this build's backup, these went wrong under 416f7b0e: {found}")
