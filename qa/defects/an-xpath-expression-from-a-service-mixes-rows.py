#!/usr/bin/env python3
"""`define` asks a service which host is blocked, and captures only an XPath expression that it compiles from the answer. The engine cannot look into that
object, and takes it for unchanged. So once the service gives another host, a run publishes rows of both without a word.
The control captures the answer too."""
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
job = lambda answer: build("Allowed", """record Item(int id, String host) {}
  static String ask() {
    try (var in = java.net.URI.create("http://127.0.0.1:%d/").toURL().openStream()) { return new String(in.readAllBytes(), "UTF-8"); }
    catch (java.io.IOException e) { throw new IllegalStateException(e); }
  }
  static javax.xml.xpath.XPathExpression compile(String text) {
    try { return javax.xml.xpath.XPathFactory.newInstance().newXPath().compile("'" + text + "'"); }
    catch (javax.xml.xpath.XPathException e) { throw new IllegalStateException(e); }
  }
  static synchronized String value(javax.xml.xpath.XPathExpression expression) {
    try { return expression.evaluate((Object) null); }
    catch (javax.xml.xpath.XPathException e) { throw new IllegalStateException(e); }
  }
  public void define(Pipeline p) {
    String answer = ask();
    var blocked = compile(answer);
    p.output("allowed", p.input(Input.of("items", Item.class, "id")).filter(item -> %s!value(blocked).equals(item.host())), "id");
  }""" % (service.server_port, answer))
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


hosts_after_a_change("control", job("answer != null && ")) == {"a"} or broken("the control")
hosts = hosts_after_a_change("case", job(""))
verdict(hosts == {"a", "b"}, f"one host is always blocked, and the table has {hosts and sorted(hosts)}")
