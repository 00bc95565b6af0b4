#!/usr/bin/env python3
"""A 0.1 server accepts staged files as a batch, and is stopped for the upgrade before the producer has the answer. The producer goes on trying under its id, as the
runbook allows. The new server says 400, "None of the batch was accepted", although it has the batch. In the control the server is restarted without an upgrade. Needs $OLD."""
from common import *
import http.client, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD") or broken("set OLD")
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    PORT = free.getsockname()[1]


def ask(method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=100)
    connection.request(method, path, body)
    answer = connection.getresponse()
    return answer.status, json.loads(answer.read())


def serve(script, store):
    server = subprocess.Popen([script, "serve", store, "--port", str(PORT), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    for _ in range(600):
        try:
            ask("GET", "/v1/status")
            return server
        except OSError:
            time.sleep(0.2)
    broken("no server")


def trial(store, before):
    subprocess.run([before, "init", store, "--pipeline", "webindex", "--partitions", "2"], capture_output=True).returncode and broken("init")
    server = serve(before, store)
    body = json.dumps(dict(receipts=[ask("POST", "/v1/inputs/crawl/files", '{"url": "http://a.example/", "html": "hi"}\n')[1]["receipt"]]))
    ask("POST", "/v1/inputs/crawl/batches/monday", body)[0] == 200 or broken("the first try")
    server.terminate(), server.wait()
    server = serve(SCRIPT, store)
    status, answer = ask("POST", "/v1/inputs/crawl/batches/monday", body)
    print(f"  {store}: {status} {answer}; the store has {ask('GET', '/v1/status')[1]['accepted']} batch")
    server.terminate(), server.wait()
    return status != 200 and "accepted before" not in answer["detail"]


trial("control", SCRIPT) and broken("the control")
verdict(trial("upgraded", OLD), "whether the repeat of an accepted batch is told that none of it was accepted")
