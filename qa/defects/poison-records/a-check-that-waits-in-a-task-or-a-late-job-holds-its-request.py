#!/usr/bin/env python3
"""An input's check reads from a program that never answers. The limit of 200 s ends an ordinary upload, which is the control, but neither a takeover
of inbox files, which is parsed in a task, nor an upload during which the job was deployed. Takes five minutes."""
from common import *
from concurrent.futures import ThreadPoolExecutor
import http.client, time, urllib.parse
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx256m -XX:ActiveProcessorCount=2"
LINE = b'{"id": 1, "text": ""}\n'


def job(jar, check):
    return ["--pipeline", "Docs", "--jar", build("Docs", """record Doc(long id, String text) {}
      static Optional<String> check(Doc d) { try { %s; return Optional.empty(); } catch (Exception e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id").checkingRecords(d -> check(d))), "id"); }""" % check, jar)]


SOUND, WAITS = job("sound.jar", "d.id()"), job("waits.jar", 'dev.deltaforge.guard.Outside.start("cat").getInputStream().read()')


def status_of(store):
    df("init", store, *(SOUND if store == "late" else WAITS))
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", "0", "--every", "off", "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        said = ""
        while "}" not in said:
            said += server.stdout.readline() or broken("serve")
        connection = http.client.HTTPConnection(urllib.parse.urlparse(json.loads(said)["url"]).netloc, timeout=280)
        if store == "task":
            with open(f"{store}/inbox/a.jsonl", "wb") as out:
                out.write(LINE)
            connection.request("POST", "/v1/inputs/in/batches/b/takeover?call=1&from=" + urllib.parse.quote(os.path.abspath(f"{store}/inbox/a.jsonl")))
        else:
            def body():
                yield LINE
                if store == "late":
                    time.sleep(2)
                    df("deploy", store, *WAITS)
                yield LINE
            connection.request("PUT", "/v1/inputs/in/batches/b", body())
        answer = connection.getresponse()
        print(store, answer.status, answer.read(), flush=True)
        return answer.status
    except TimeoutError:
        return None
    finally:
        server.kill()
        server.wait()


with ThreadPoolExecutor(3) as pool:
    control, task, late = pool.map(status_of, ["control", "task", "late"])
if control != 400:
    broken("the control gave", control)
verdict((task, late) != (400, 503), f"after at most 280 s the takeover has the status {task}, and the upload beside a deployment {late}")
