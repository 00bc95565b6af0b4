#!/usr/bin/env python3
"""`define` asks a service for a pattern of blocked hosts and captures it, as the documents advise, by `Pattern.asMatchPredicate()`. The engine cannot look
into that object, and takes it for unchanged. So once the service gives another pattern, a run publishes rows of both without a word.
The control captures the `Pattern` itself."""
from common import *
import http.server, threading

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
job = lambda held, test: build("Allowed", """record Item(int id, String host) {}
  static String ask() {
    try (var in = java.net.URI.create("http://127.0.0.1:%d/").toURL().openStream()) { return new String(in.readAllBytes(), "UTF-8"); }
    catch (java.io.IOException e) { throw new IllegalStateException(e); }
  }
  public void define(Pipeline p) {
    var blocked = java.util.regex.Pattern.compile(ask())%s;
    p.output("allowed", p.input(Input.of("items", Item.class, "id")).filter(item -> !blocked%s), "id");
  }""" % (service.server_port, held, test))
items = lambda ids: write("items.jsonl", [{"id": id, "host": "ab"[id % 2]} for id in ids])


def hosts_after_a_change(store, jar):
    """Returns None if the job or the run is refused."""
    blocked[0] = "a"
    if attempt("init", store, "--pipeline", "Allowed", "--jar", jar).returncode:
        return None
    df("submit", store, items(range(200)))
    df("run", store)
    blocked[0] = "b"
    df("submit", store, items([200, 201]))
    return None if attempt("run", store).returncode else {row["host"] for row in rows(store, "allowed")}


hosts_after_a_change("control", job("", ".matcher(item.host()).matches()")) == {"a"} or broken("the control")
hosts = hosts_after_a_change("case", job(".asMatchPredicate()", ".test(item.host())"))
verdict(hosts == {"a", "b"}, f"one host is always blocked, and the table has {hosts and sorted(hosts)}")
