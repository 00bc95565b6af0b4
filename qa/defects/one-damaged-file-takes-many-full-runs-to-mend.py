#!/usr/bin/env python3
"""A server publishes seven versions in a row, and one file of the first is damaged. `run --mode full` exits with 0, but has mended only the last two: until clean-up has
seen them, each version is its own base, and is not read from a later mended one. In the control a clean-up comes before the damage."""
from common import *
import http.client, random, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
build("Notes", """record Note(String id, String text) {}
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")), "id"); }""")
random.seed(1)

def unreadable(store, cleans):
    df("init", store, "--pipeline", "Notes", "--jar", "job.jar", "--partitions", "1")
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    def ask(method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request(method, path, body)
        connection.getresponse().status == 200 or broken(path)
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(600):
            try:
                ask("GET", "/v1/status")
                break
            except OSError:
                time.sleep(0.1)
        for n in range(7):
            ask("PUT", f"/v1/inputs/notes/batches/b{n}", "".join(json.dumps(dict(id=str(i), text=random.randbytes(30).hex())) + "\n" for i in range(1 if n else 2000)))
            ask("POST", "/v1/runs?mode=incremental")
    finally:
        server.kill()
        server.wait()
    if cleans:
        df("clean", store)
    os.truncate(max(glob.glob(f"{store}/state/1-*/*"), key=os.path.getsize), 1000)
    df("run", store, "--mode", "full")
    return [n for n in range(1, 8) if attempt("get", store, "notes", "--version", str(n)).returncode]

if unreadable("control", True):
    broken("the control")
bad = unreadable("store", False)
verdict(bool(bad), f"kept versions that cannot be read after the repair of one file: {bad}")
