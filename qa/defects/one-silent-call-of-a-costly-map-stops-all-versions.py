#!/usr/bin/env python3
"""A costly map calls a service with the JDK's defaults, which have no timeout. The service loses one request: it
keeps the connection and never answers. All other requests are answered. The server publishes nothing more, tries no
second call, and reports no failure. The limit for code that never returns, here 30 s, does not apply. In the control
the service closes that one connection."""
import json
import socket
from common import broken, build, df, verdict
from documented_limits_lib import http, serve, until
import threading

PATIENCE = 130


def service(port, is_silent):
    listener, held = socket.create_server(("127.0.0.1", port)), []
    for call in range(100):
        connection, _ = listener.accept()
        if call:
            connection.sendall(b"fine")
        held.append(connection) if is_silent and not call else connection.close()


def outcome(store, port, is_silent):
    threading.Thread(target=service, args=(port + 100, is_silent), daemon=True).start()
    df(
        "init",
        store,
        "--pipeline",
        "Ask",
        "--jar",
        build(
            "Ask",
            """record Item(String id) {} record Told(String id, String n) {}
      static String ask(String id) throws Exception { try (var s = new java.net.Socket("127.0.0.1", %d)) {
        String answer = new String(s.getInputStream().readAllBytes()); if (answer.isEmpty()) throw new java.io.EOFException(); return answer; } }
      public void define(Pipeline p) {
        var map = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, id -> ask(id)).version("1");
        p.output("out", p.input(Input.of("in", Item.class, "id")).costlyMap(map, Item::id, Told.class, (it, a) -> new Told(it.id(), a)), "id"); }"""  # noqa: E501
            % (port + 100),
        ),
    )
    url = serve(store, port, "--every", "now", "--record-budget", "1s").url
    http("PUT", f"{url}/v1/inputs/in/batches/a", {"id": "tea"})

    def status():
        return json.loads(http("GET", f"{url}/v1/status")[1])

    ended = until(lambda: status()["version"] or status().get("last_failure"), PATIENCE)
    print(store, df("status", url))
    return ended


if outcome("control", 8080, False) != 1:
    broken("the control")
verdict(
    not outcome("silent", 8081, True),
    f"within {PATIENCE} s of one unanswered call there must be a version, or a failure",
)
