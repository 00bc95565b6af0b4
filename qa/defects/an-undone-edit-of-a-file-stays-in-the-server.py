#!/usr/bin/env python3
"""A step reads a file on first use. Under a server, the file is edited by mistake, `verify` reports that, and the edit is undone.
The loaded job has kept what `verify` made it read, so the next run publishes rows of the edited file beside the others, with no warning."""
from common import *
import http.client, socket, time


class Server:
    """`serve STORE OPTIONS…` on a free port."""

    def __init__(self, store, *options, java="-Xmx512m", env={}, prefix=()):
        with socket.socket() as free:
            free.bind(("127.0.0.1", 0))
            self.port = free.getsockname()[1]
        self.url, self.log = f"http://127.0.0.1:{self.port}", f"{WORK}/server-{self.port}.log"
        self.process = subprocess.Popen([*prefix, SCRIPT, "serve", store, "--port", str(self.port), *options], stdout=open(self.log, "w"), stderr=subprocess.STDOUT,
                                        env={**os.environ, "DELTAFORGE_JAVA_OPTS": java + " -XX:ActiveProcessorCount=4", **env})
        atexit.register(self.stop)
        for _ in range(600):
            if self.ask("GET", "/healthz", timeout=2)[0] == 200 or self.process.poll() is not None:
                return
            time.sleep(0.1)
        broken("the server did not start:", open(self.log).read())

    def ask(self, method, path, body=None, timeout=60, token=None):
        """Returns the status, which is 0 if there was no answer, and the JSON."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            lines = "".join(json.dumps(line) + "\n" for line in body).encode() if isinstance(body, list) else body
            connection.request(method, path, lines, {"Authorization": f"Bearer {token}"} if token else {})
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text.startswith(b"{") else {}
        except (OSError, http.client.HTTPException, ValueError):
            return 0, {}
        finally:
            connection.close()

    def must(self, *request, **options):
        status, answer = self.ask(*request, **options)
        if status // 100 != 2:
            broken(request[:2], status, answer)
        return answer

    def stop(self):
        self.process.kill()
        self.process.wait()


os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
job = build("Mine", """record Page(long id, String text) {}
  static class Holder { static final String TEXT; static { try { TEXT = java.nio.file.Files.readString(java.nio.file.Path.of("%s/model.txt")); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("pages", Page.class, "id")).map(Page.class, x -> new Page(x.id(), Holder.TEXT)), "id"); }""" % WORK)


def model(text):
    with open("model.txt", "w") as out:
        out.write(text)


def trial(store, verifies):
    model("right")
    df("init", store, "--pipeline", "Mine", "--jar", job, "--partitions", "1")
    df("submit", store, write("a.jsonl", [dict(id=1, text="")]))
    df("run", store)
    server = Server(store, "--every", "off")
    df("status", server.url)
    model("wrong")
    if verifies:
        attempt("verify", server.url)
    model("right")
    server.must("PUT", "/v1/inputs/pages/batches/b", [dict(id=2, text="")])
    attempt("run", server.url, "--mode", "incremental")
    server.stop()
    return [row["text"] for row in rows(store, "out")]


if trial("control", False) != ["right", "right"]:
    broken("control")
got = trial("store", True)
verdict("wrong" in got, f"the file says 'right', and the rows are {got}")
