#!/usr/bin/env python3
"""`define` compiles a stylesheet that includes one from a service, which says which host is blocked. The service gives another host, and a run publishes rows of both.
The control fetches the text itself, and compiles that."""
from common import *
import http.server, threading

blocked = ["a"]
SHEET = "<xsl:stylesheet version='1.0' xmlns:xsl='http://www.w3.org/1999/XSL/Transform'>{}</xsl:stylesheet>"


class Service(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(SHEET.format(f"<xsl:output method='text'/><xsl:template match='/'>{blocked[0]}</xsl:template>").encode())

    def log_message(self, *unused):
        pass


service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
threading.Thread(target=service.serve_forever, daemon=True).start()
URL = f"http://127.0.0.1:{service.server_port}/"
job = lambda text: build("Allowed", """record Item(int id, String host) {}
  static javax.xml.transform.Source source(String text) { return new javax.xml.transform.stream.StreamSource(new java.io.StringReader(text)); }
  static javax.xml.transform.Templates compile() {
    try { return javax.xml.transform.TransformerFactory.newInstance().newTemplates(source(%s)); }
    catch (Exception e) { throw new IllegalStateException(e); }
  }
  static String value(javax.xml.transform.Templates sheet) {
    var out = new java.io.StringWriter();
    try { sheet.newTransformer().transform(source("<a/>"), new javax.xml.transform.stream.StreamResult(out)); }
    catch (Exception e) { throw new IllegalStateException(e); }
    return out.toString();
  }
  public void define(Pipeline p) {
    var blocked = compile();
    p.output("allowed", p.input(Input.of("items", Item.class, "id")).filter(item -> !value(blocked).equals(item.host())), "id");
  }""" % text)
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


hosts_after_a_change("control", job(f'new String(new java.net.URL("{URL}").openStream().readAllBytes())')) == {"a"} or broken("the control")
hosts = hosts_after_a_change("case", job('"%s"' % SHEET.format(f"<xsl:include href='{URL}'/>")))
verdict(hosts == {"a", "b"}, f"one host is always blocked, and the table has {hosts and sorted(hosts)}")
