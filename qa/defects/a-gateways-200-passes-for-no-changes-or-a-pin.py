#!/usr/bin/env python3
"""A gateway in front of a server answers by itself for a while, with status 200 and no body, a page of HTML or a small JSON object, as default routes and
maintenance pages do. The client takes that for the server's answer: `changes` prints nothing, or the page, and exits with 0; `pin` says that the version is kept;
`status` says that nothing is pending; and a Java follower is told that it has reached a version whose changes it never got. In the control the gateway passes all on."""
from common import *
import http.server, socket, threading, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Items", 'record Item(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')
df("init", "store", "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
for i in (1, 2):
    df("submit", "store", write("batch.jsonl", [{"id": i}]))
    df("run", "store")
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    PORT = free.getsockname()[1]
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", str(PORT), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(server.kill)
df("status", f"http://127.0.0.1:{PORT}")
own = {}  # For the end of a path, what the gateway answers to the next request.


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body, headers = own.pop(self.path.split("?")[0].rsplit("/", 1)[-1], None), []
        if body is None:
            sent = {name: value for name, value in self.headers.items() if name.lower().startswith("deltaforge")}
            answer = urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{PORT}{self.path}", headers=sent, method=self.command))
            body, headers = answer.read(), answer.getheaders()
        self.send_response(200)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET

    def log_message(self, *unused):
        pass


gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
threading.Thread(target=gateway.serve_forever, daemon=True).start()
URL = f"http://127.0.0.1:{gateway.server_port}"
with open("Follow.java", "w") as out:
    out.write("""import dev.deltaforge.client.*; import com.fasterxml.jackson.databind.JsonNode;
        public class Follow implements Follower {
          int rows;
          public void removed(JsonNode row) { rows--; }
          public void added(JsonNode row) { rows++; }
          public boolean reached(long version) { System.out.print(rows + " rows at version " + version); return false; }
          public static void main(String[] url) { Client.connect(url[0]).follow("t", 0, new Follow()); System.exit(0); } }""")
LIB = next(it for lib in ("lib", "dist/target/deltaforge/lib") for it in glob.glob(f"{os.path.dirname(SCRIPT)}/{lib}/core"))
CHANGES = [SCRIPT, "changes", URL, "t", "--from", "1", "--to", "2"]
FOLLOW = ["java", "-cp", LIB + "/*", "Follow.java", URL]
STATUS = [SCRIPT, "status", URL]
NOTE = b'{"message":"Down for maintenance"}'


def output(command, **answers):
    """What the command printed, or None if it failed."""
    own.clear()
    own.update(answers)
    done = subprocess.run(command, capture_output=True, text=True, timeout=200)
    return None if done.returncode else done.stdout


changes, followed, status = output(CHANGES), output(FOLLOW), output(STATUS)
if changes != '{"op":"+","row":{"id":2}}\n' or followed != "2 rows at version 2" or not status:
    broken("the control failed", changes, followed, status)
wrong = [f"{name} gave {got!r}" for name, got, right in [
    ("changes", output(CHANGES, changes=b""), changes),
    ("changes", output(CHANGES, changes=b"<html>Back soon</html>\n"), changes),
    ("the follower", output(FOLLOW, changes=b""), followed),
    ("status", output(STATUS, status=NOTE), status),
] if got is not None and got.splitlines()[:1] != right.splitlines()[:1] and not (name == "status" and "No version" not in got)]
pinned = output([SCRIPT, "pin", URL, "--version", "1"], pins=NOTE)
df("clean", "store", "--keep", "1")
if pinned is not None and attempt("get", "store", "t", "--version", "1").returncode:
    wrong.append(f"pin gave {pinned!r}, but the version expired")
verdict(wrong, "; ".join(wrong) or "no answer of the gateway passed for the server's")
