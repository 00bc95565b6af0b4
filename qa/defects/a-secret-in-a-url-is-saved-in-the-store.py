#!/usr/bin/env python3
"""A costly map sends its key as a query parameter, as many services ask. The service answers 503, and the JDK's
exception quotes the URL. A key of letters is masked. A key in Base64 is URL-encoded there, so it is not masked, and
the store and the server's log keep it."""
import time
from common import broken, build, df, verdict
from documented_limits_lib import files_with, http, serve
from http.server import BaseHTTPRequestHandler, HTTPServer
import threading
import urllib.parse


class Busy(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(503)

    def log_message(self, *words):
        pass


threading.Thread(target=HTTPServer(("127.0.0.1", 8200), Busy).serve_forever, daemon=True).start()
JAR = build(
    "Ask",
    """record Item(String id) {}
  static String ask(String id) throws Exception {
    var url = new java.net.URL("http://127.0.0.1:8200/?key=" + java.net.URLEncoder.encode(System.getenv("API_KEY"), "UTF-8"));
    return new String(url.openStream().readAllBytes()); }
  public void define(Pipeline p) {
    var map = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, id -> ask(id)).version("1");
    p.output("out", p.input(Input.of("in", Item.class, "id")).costlyMap(map, Item::id, Item.class, (it, a) -> new Item(a)), "id"); }""",  # noqa: E501
)


def holders(store, port, key):
    df("init", store, "--pipeline", "Ask", "--jar", JAR, "--secret", "API_KEY")
    server = serve(store, port, "--every", "off", API_KEY=key)
    http("PUT", f"{server.url}/v1/inputs/in/batches/a", {"id": "tea"})
    answer = http("POST", f"{server.url}/v1/runs", "")[1]
    print(store, answer)
    if "costly map" not in answer:
        broken("the call did not fail")
    time.sleep(2)
    form = urllib.parse.quote_plus(key)
    return files_with(store, form) + ["the log"] * (form in open(server.log).read()) + ["the answer"] * (form in answer)


if holders("control", 8080, "madeUpKeyForThisTest0123"):
    broken("the control")
found = holders("encoded", 8081, "madeUpKey/ForThis+Test0==")
verdict(found, f"the key is in {found}")
