#!/usr/bin/env python3
"""`define` asks a service for a block list and captures it, as the documents advise, in a `Predicate.not`. When the list changes, the next run on Java 17
backfills. From Java 24 on the engine cannot look into the JDK's objects, takes the value for unchanged, and publishes rows of both lists without a word.
The control is the same life on the Java that built the jar. Needs a Java 24 or later in NEWER_JAVA_HOME, or under /usr/lib/jvm."""
from common import *
import http.server, re, threading

homes = [os.environ["NEWER_JAVA_HOME"]] if "NEWER_JAVA_HOME" in os.environ else [
    os.path.dirname(path) for path in glob.glob("/usr/lib/jvm/*/release") if int(re.search(r'JAVA_VERSION="(\d+)', open(path).read())[1]) >= 24]
homes or broken("no Java 24 or later")
blocked = ["a"]


class Service(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(blocked[0].encode())

    def log_message(self, *unused):
        pass


service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
threading.Thread(target=service.serve_forever, daemon=True).start()
jar = build("Allowed", """record Item(int id, String host) {}
  static String ask() {
    try (var in = java.net.URI.create("http://127.0.0.1:%d/").toURL().openStream()) { return new String(in.readAllBytes(), "UTF-8"); }
    catch (java.io.IOException e) { throw new IllegalStateException(e); }
  }
  public void define(Pipeline p) {
    var allowed = java.util.function.Predicate.not(Set.of(ask())::contains);
    p.output("allowed", p.input(Input.of("items", Item.class, "id")).filter(item -> allowed.test(item.host())), "id");
  }""" % service.server_port)
items = lambda ids: write("items.jsonl", [{"id": id, "host": "ab"[id % 2]} for id in ids])


def hosts_after_a_change(store, env):
    """Returns None if the job or the run is refused."""
    blocked[0] = "a"
    if attempt("init", store, "--pipeline", "Allowed", "--jar", jar, env=env).returncode:
        return None
    df("submit", store, items(range(200)), env=env)
    df("run", store, env=env)
    blocked[0] = "b"
    df("submit", store, items([200, 201]), env=env)
    return None if attempt("run", store, env=env).returncode else {row["host"] for row in rows(store, "allowed")}


hosts_after_a_change("control", os.environ) == {"a"} or broken("the control")
hosts = hosts_after_a_change("newer", {**os.environ, "JAVA_HOME": homes[0]})
verdict(hosts == {"a", "b"}, f"one host is always blocked, and on the newer Java the table has {hosts and sorted(hosts)}")
