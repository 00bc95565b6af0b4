#!/usr/bin/env python3
"""A NAT or firewall forgets the connection of a request that waits, and tells the client nothing. The server does the work, and its answer is lost. It is the same
process, and it answers /healthz on other connections, so the client waits for ever. In the control the proxy resets that connection."""
from common import *
import re, socket, threading, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
PATIENCE = 180
JAR = build("Copy", 'record Row(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')
df("init", "store", "--pipeline", "Copy", "--jar", JAR, "--partitions", "1")
log = open("log", "w")
atexit.register(subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "off"], stdout=log, stderr=log).kill)
for _ in range(300):
    if url := re.search(r"http://[\d.]+:(\d+)", open("log").read()):
        break
    time.sleep(0.2)
else:
    broken("no server")


def proxy(silent):
    """Passes everything on, but for the answer to the first POST."""
    listener, forgotten = socket.create_server(("127.0.0.1", 0)), []

    def pump(source, sink, client):
        try:
            while data := source.recv(65536):
                if source is client and data.startswith(b"POST") and not forgotten:
                    forgotten.append(client)
                if sink in forgotten:
                    break
                sink.sendall(data)
            if not (silent and sink in forgotten):
                sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept():
        for _ in range(5000):
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", int(url[1])))
            for ends in ((client, server), (server, client)):
                threading.Thread(target=pump, args=(*ends, client), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def ends(silent):
    df("submit", "store", write("batch.jsonl", [dict(id=int(silent))]))
    try:
        return attempt("run", proxy(silent), timeout=PATIENCE).returncode
    except subprocess.TimeoutExpired:
        return None


if ends(False) != 0:
    broken("the control failed")
code = ends(True)
if len(rows("store", "t")) != 2:
    broken("the run was not done")
verdict(code is None, f"the version was published, and after {PATIENCE} s the client " + ("still waited" if code is None else f"had exited {code}"))
