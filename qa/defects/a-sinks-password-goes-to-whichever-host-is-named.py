#!/usr/bin/env python3
"""A server has the password of the sink `db` in its environment. Over HTTP, a sink of that name is added for another
system at another address, here a mock. The mock gets the database's password, in the clear. In the control the sink
has another name."""
from common import attempt, broken, df, verdict
from documented_limits_lib import Postgres, copier, items, serve
from http.server import BaseHTTPRequestHandler, HTTPServer
import base64
import threading

PASSWORD, heard = "password-of-this-test", []


class Mock(BaseHTTPRequestHandler):
    def do_GET(self):
        heard.append(base64.b64decode(self.headers.get("Authorization", "")[6:]).decode())
        self.send_error(400)

    do_POST = do_PUT = do_HEAD = do_GET

    def log_message(self, *words):
        pass


threading.Thread(target=HTTPServer(("127.0.0.2", 9200), Mock).serve_forever, daemon=True).start()
database = Postgres()
df("init", "store", *copier())
df("submit", "store", items("a.jsonl", tea=1))
df("run", "store")
url = serve("store", 8080, DELTAFORGE_SINK_DB_PASSWORD=PASSWORD).url
df("sink", "add", url, "db", "--to", database.url)
df("sink", "sync", url, "db")
df("sink", "remove", url, "db")


def leaks(name):
    attempt("sink", "add", url, name, "--to", "opensearch:http://user@127.0.0.2:9200")
    attempt("sink", "sync", url, name)
    return any(PASSWORD in it for it in heard)


if leaks("other") or not heard:
    broken("the control", heard)
verdict(leaks("db"), "the password of the sink for PostgreSQL must not reach another system")
