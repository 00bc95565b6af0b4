#!/usr/bin/env python3
"""`submit URL FOLDER` stages its files and then has them accepted. If a job with one more optional field is deployed in between, the command exits with 2, as for bad input,
though it still has the files and only needs to stage them again. A proxy places the deployment. In the control the deployed job has the same fields."""
from common import *
import http.client, http.server, socket, threading, time

JOB = 'record Item(String id %s) {} public void define(Pipeline p) { p.output("%s", p.input(Input.of("items", Item.class, "id")), "id"); }'
OLD, SAME, WIDER = (build("Items", JOB % fields, f"{n}.jar") for n, fields in enumerate([("", "items"), ("", "other"), (", Optional<String> colour", "items")]))
for name in "ab":
    write(f"batch/{name}.jsonl", [dict(id=name, colour="red")])


def submit_across(store, jar):
    df("init", store, "--pipeline", "Items", "--jar", OLD)
    df("submit", store, write("first.jsonl", [dict(id="first")]))
    df("run", store)
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    for _ in range(600):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                break
        time.sleep(.1)
    deployed, lock = [], threading.Lock()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while "Transfer-Encoding" in self.headers:
                chunk = self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]
                body += chunk
                if not chunk:
                    break
            if self.command == "POST" and "/batches/" in self.path:
                with lock:
                    if not deployed:
                        deployed.append(df("deploy", store, "--jar", jar))
            back = http.client.HTTPConnection("127.0.0.1", port)
            back.request(self.command, self.path, body, {k: v for k, v in self.headers.items() if k.lower().startswith(("deltaforge", "content-type", "content-encoding"))})
            answer = back.getresponse()
            text = answer.read()
            self.send_response(answer.status)
            for name, value in answer.getheaders():
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

        protocol_version = "HTTP/1.1"
        do_GET = do_POST = do_PUT = forward

        def log_message(self, *_):
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    done = attempt("submit", f"http://127.0.0.1:{proxy.server_port}", "batch", "--id", "day")
    server.kill()
    if not deployed:
        broken("the command staged nothing", done.stderr)
    return done


control = submit_across("control", SAME)
if control.returncode:
    broken("the control failed", control.stderr)
done = submit_across("store", WIDER)
verdict(done.returncode == 2, f"submit of a sound batch exits with {done.returncode}: {done.stderr.strip()[-200:]}")
