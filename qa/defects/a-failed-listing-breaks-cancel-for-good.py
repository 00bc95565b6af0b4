#!/usr/bin/env python3
"""For a moment the store's directory cannot be listed (EIO from getdents64), while a server gets one upload and one request for a run. The upload gets a 500
that names nothing. And from then on each `cancel STORE` waits 30 s and fails for a run that does not exist. The control has no fault. Needs strace."""
from common import *
import http.client, signal, socket, threading, time

shutil.which("strace") or broken("needs strace")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
jar = build("Items", 'record Item(String id) {} public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }')


def trial(has_fault):
    store = f"{WORK}/{has_fault}"
    df("init", store, "--pipeline", "Items", "--jar", jar, "--partitions", "2")
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0)); port = s.getsockname()[1]

    def ask(method, path, body=None):
        c = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        try:
            c.request(method, path, body); r = c.getresponse()
            return r.status, r.read().decode()
        except OSError:
            return None, ""

    put = lambda id: ask("PUT", f"/v1/inputs/items/batches/{id}", json.dumps({"id": id}))
    server, tracer, problems = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), None, []
    try:
        any(ask("GET", "/healthz")[0] == 200 or time.sleep(.2) for _ in range(600)) or broken("no server")
        put("a")[0] == ask("POST", "/v1/runs")[0] == 200 or broken("no first version")
        if has_fault:
            tracer = subprocess.Popen(["strace", "-f", "-p", str(server.pid), "-o", "/dev/null", "-P", store, "-e", "trace=getdents64", "-e", "inject=getdents64:error=EIO"], stderr=subprocess.PIPE)
            b"attached" in tracer.stderr.readline() or broken("strace cannot attach")
            threading.Thread(target=tracer.stderr.read, daemon=True).start()
            time.sleep(2)
        status, text = put("b")
        if status not in (200, 503):
            problems.append(f"the upload got {text.strip()}")
        ask("POST", "/v1/runs")
        if tracer:
            tracer.send_signal(signal.SIGINT); tracer.wait(30)
        put("b")[0] == ask("POST", "/v1/runs")[0] == 200 or broken("no version after the fault")
        time.sleep(3)
        done = attempt("cancel", store)
        if done.returncode:
            problems.append(f"on the idle store, cancel exits {done.returncode}: {done.stderr.strip()}")
        return problems
    finally:
        server.kill()
        tracer and tracer.kill()


control = trial(False)
control and broken("the control:", control)
found = trial(True)
verdict(found, found or "the upload got 503, and cancel works")
