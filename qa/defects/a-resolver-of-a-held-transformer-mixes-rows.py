#!/usr/bin/env python3
"""`define` gives a Transformer a resolver that holds a service's answer, and a step holds only that. The service gives another answer, and a run publishes rows of both.
The control puts the answer in the stylesheet's text."""
from common import *
import http.server, threading
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
answer = [0]


class Service(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(str(answer[0]).encode())

    def log_message(self, *unused):
        pass


service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
threading.Thread(target=service.serve_forever, daemon=True).start()


def values(name, select):
    job = build(name, """record Doc(long id, String text) {}
      static javax.xml.transform.Source source(String text) { return new javax.xml.transform.stream.StreamSource(new java.io.StringReader(text)); }
      static javax.xml.transform.Transformer compile() {
        try {
          String answer = new String(new java.net.URL("http://127.0.0.1:%d/").openStream().readAllBytes());
          var sheet = javax.xml.transform.TransformerFactory.newInstance().newTransformer(source(
              "<stylesheet xmlns='http://www.w3.org/1999/XSL/Transform' version='1.0'><output method='text'/><variable name='name'>answer</variable>"
              + "<template match='/'><value-of select='" + %s + "'/></template></stylesheet>"));
          sheet.setURIResolver((href, base) -> source("<a>" + answer + "</a>"));
          return sheet;
        } catch (Exception e) { throw new IllegalStateException(e); }
      }
      static synchronized String value(javax.xml.transform.Transformer sheet) {
        var out = new java.io.StringWriter();
        try { sheet.transform(source("<a/>"), new javax.xml.transform.stream.StreamResult(out)); } catch (Exception e) { throw new IllegalStateException(e); }
        return out.toString();
      }
      public void define(Pipeline p) {
        var sheet = compile();
        p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), value(sheet))), "id");
      }""" % (service.server_port, select), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        answer[0] = n
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "answer")) != ["1"]:
    broken("control", seen)
seen = values("Case", '"document(string($name))"')
verdict(seen != ["1"], f"values in one version: {seen}")
