#!/usr/bin/env python3
"""A costly map checks links with an HttpClient that `define` has made. A new job lets the client follow redirects,
under the same label. `deploy` does not refuse that, so one table mixes the answers of both functions. In the control
the function makes the client itself."""
import http.server
import threading

from common import attempt, broken, build, df, rows, verdict
from changing_a_job_lib import publish, submit


class Site(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200 if self.path == "/new" else 301)
        self.send_header("Location", "/new")
        self.send_header("Content-Length", "0")
        self.send_header("Connection", "close")
        self.end_headers()

    def log_message(self, *unused):
        pass


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8089), Site).serve_forever, daemon=True).start()


def statuses(store, is_captured):
    """Returns the table after the edit, or None if `deploy` refuses."""
    for policy in ("NEVER", "NORMAL"):
        client = (
            f"java.net.http.HttpClient.newBuilder().followRedirects(java.net.http.HttpClient.Redirect.{policy}).build()"
        )
        build(
            "Links",
            f"""
          record Link(String path) {{}}
          record Checked(String path, int status) {{}}

          public void define(Pipeline p) {{
            {f"var client = {client};" if is_captured else ""}
            var check = dev.deltaforge.api.costly.CostlyMap.of("check", String.class, Integer.class, path -> {"client" if is_captured else client}.send(
                java.net.http.HttpRequest.newBuilder(java.net.URI.create("http://127.0.0.1:8089/" + path)).build(),
                java.net.http.HttpResponse.BodyHandlers.discarding()).statusCode()).version("1");
            p.output("checked", p.input(Input.of("links", Link.class, "path"))
                .costlyMap(check, Link::path, Checked.class, (link, status) -> new Checked(link.path(), status)), "path");
          }}""",  # noqa: E501
            f"{policy}.jar",
        )
    if (first := publish(store, "Links", ["NEVER.jar"], [{"path": "a"}], "checked")) != [{"path": "a", "status": 301}]:
        broken("the first job gave", first)
    done = attempt("deploy", store, "--jar", "NORMAL.jar")
    if done.returncode:
        return None if "label" in done.stderr else broken(done.stderr)
    submit(store, [{"path": "b"}])
    df("run", store)
    return rows(store, "checked")


if control := statuses("control", False):
    broken("the control gave", control)
found = statuses("store", True)
verdict(
    found,
    (
        f"the edit was deployed under the old label, and two links with the same redirect have {found}"
        if found
        else "deploy asks for a new label"
    ),
)
