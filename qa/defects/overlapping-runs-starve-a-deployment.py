#!/usr/bin/env python3
"""A server builds a new job while several `run STORE` commands overlap. Once two of them have published past the claim of the cutover, later ones do not wait, and the deployment stays `building`."""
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


import threading
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1"
job = lambda seconds, jar: build("Ticks", """record Tick(String id, int n) {}
  static Tick read(Tick tick) { if (tick.n() >= 0) java.util.concurrent.locks.LockSupport.parkNanos(%d * 1_000_000_000L); return tick; }
  public void define(Pipeline p) { p.output("ticks", p.input(Input.of("ticks", Tick.class, "id")).map(Tick.class, Ticks::read), "id"); }""" % seconds, jar)
job(1, "old.jar"), job(7, "new.jar")


def goes_live(store, loops, seconds):
    df("init", store, "--pipeline", "Ticks", "--jar", "old.jar", "--partitions", "1")
    server = Server(store, "--every", "off")
    server.must("PUT", "/v1/inputs/ticks/batches/first", [dict(id="a", n=0)])
    server.must("POST", "/v1/runs")
    over, runs = threading.Event(), []

    def loop(delay):
        over.wait(delay)
        while not over.is_set() and len(runs) < 500:
            runs.append(attempt("run", store).returncode)
    threads = [threading.Thread(target=loop, args=(n,)) for n in range(loops)]
    [thread.start() for thread in threads]
    start = time.time()
    for n in range(1, 2000):
        server.must("PUT", f"/v1/inputs/ticks/batches/b{n}", [dict(id="a", n=n)])
        time.sleep(0.5)
        if n == 30:
            df('deploy', store, '--jar', 'new.jar'); start = time.time()
        if n < 30:
            continue
        live, took = not server.must("GET", "/v1/status").get("deployment"), time.time() - start
        if live or took > seconds:
            break
    over.set()
    server.stop()
    [thread.join() for thread in threads]
    return live, round(took), len(runs)
live, control, _ = goes_live("control", 1, 240)
if not live:
    broken("the control, with one run at a time")
live, took, runs = goes_live("store", 3, max(200, 2 * control))
verdict(not live, f"live: {live}, after {took} s and {runs} runs; the control took {control} s")
