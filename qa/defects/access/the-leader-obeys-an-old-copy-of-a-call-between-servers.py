#!/usr/bin/env python3
"""Calls between servers "need no trusted certificate", so under TLS a relay with any certificate may carry them. It
cannot read or change a call, but the leader obeys a copy of one at any later time. Here an admin reloads a source once,
through the follower. A writer then edits a record. The relay, which has no token, sends its copy, and the edit is lost.
The control sends the same copy with one bit changed."""
import atexit
import http.client
import http.server
import json
import os
import ssl
import subprocess
import threading
import time

from common import SCRIPT, WORK, broken, lines, until, verdict, write
from servers_lib import init

init("store")
subprocess.run("keytool -genkeypair -alias a -keyalg EC -dname CN=localhost -ext san=ip:127.0.0.1"
               " -keystore k.p12 -storepass changeit"
               " && keytool -exportcert -rfc -alias a -keystore k.p12 -storepass changeit -file ca.pem"
               " && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=relay -keyout relay.key -out relay.pem",
               shell=True, check=True, capture_output=True)
trusting, own = ssl.create_default_context(cafile="ca.pem"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
own.load_cert_chain("relay.pem", "relay.key")
LEADER, FOLLOWER, copies = 8100, 8101, []


def call(port, method, path, body=b"", headers={"Authorization": "Bearer admin"}):
    link = http.client.HTTPSConnection("127.0.0.1", port, timeout=60, context=trusting)
    try:
        link.request(method, path, body, headers)
        answer = link.getresponse()
        return answer.status, answer.read()
    except OSError as e:
        return 502, repr(e).encode()
    finally:
        link.close()


def ok(*request):
    status, body = call(*request)
    return json.loads(body) if status == 200 else broken(request[:3], status, body)


class Relay(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = self.command, self.path, sent, dict(self.headers)
        if self.path == "/peer/request":
            copies.append(request)
        status, body = call(LEADER, *request)
        self.wfile.write(
            b"HTTP/1.1 %d X\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s" % (status, len(body), body))
    do_GET = do_POST


relay = http.server.ThreadingHTTPServer(("127.0.0.2", LEADER), Relay)
relay.socket, relay.handle_error = own.wrap_socket(relay.socket, server_side=True), lambda *_: None
threading.Thread(target=relay.serve_forever, daemon=True).start()
os.environ.update(DELTAFORGE_WRITE_TOKEN="write", DELTAFORGE_ADMIN_TOKEN="admin", DELTAFORGE_TLS_PASSWORD="changeit")
for port, name in ((LEADER, "127.0.0.2"), (FOLLOWER, "127.0.0.1")):
    atexit.register(subprocess.Popen(
        [SCRIPT, "serve", "store", "--port", str(port), "--elect", "--every", "off", "--advertise", name,
         "--tls-keystore", "k.p12"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    if not until(lambda: call(port, "GET", "/healthz")[1].endswith(b"true}" if port == LEADER else b"false}"), 90):
        broken("a server did not start")


def text():
    time.sleep(3)
    ok(LEADER, "POST", "/v1/runs")
    return ok(LEADER, "GET", "/v1/tables/items/rows?key=1")["rows"][0]["text"]


write("files/a.jsonl", [dict(id=1, text="old")])
ok(LEADER, "PUT", "/v1/sources/files", json.dumps(dict(url=f"{WORK}/files")))
seen = {"Authorization": "Bearer admin", "DeltaForge-Up-To": str(ok(LEADER, "GET", "/v1/sources")["revision"])}
if (reloaded := call(FOLLOWER, "POST", "/v1/sources/files/syncs?reload=true", b"", seen))[0] != 200:
    broken("the reload", reloaded) if copies else verdict(False, "the follower does not trust the relay")
ok(LEADER, "PUT", "/v1/inputs/-/batches/edit", lines([dict(id=1, text="new")]))
method, path, body, headers = copies[0]
if (call(LEADER, method, path, body[:-1] + bytes([body[-1] ^ 1]), headers)[0], text()) != (403, "new"):
    broken("the control")
status, now = call(LEADER, method, path, body, headers)[0], text()
verdict(now != "new", f"the copy, with no token, got {status}; the record that was edited to 'new' is '{now}'")
