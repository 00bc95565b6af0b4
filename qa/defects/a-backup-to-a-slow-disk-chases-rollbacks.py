#!/usr/bin/env python3
"""A backup goes to a disk whose syncs take 25 ms, while a server accepts five batches and five rollbacks a second. Each pass over the logs takes longer than
the gap between two rollbacks, and a pass that meets a new rollback is thrown away, so the backup does not end while they go on. It halts all
clean-up meanwhile. In the control there are only the batches. Needs strace, for the slow syncs."""
from common import *
import http.client, signal, socket, time

if not shutil.which("strace"):
    broken("needs strace")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
LIMIT = 120
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")

def seconds_for_a_backup(store, rolls_back):
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(id="a", n=0)])), df("run", store)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]

    def ask(method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request(method, path, body)
        answer = connection.getresponse()
        return json.loads(answer.read()) if answer.status == 200 else broken(path, answer.read())

    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "2s"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    backup = None
    try:
        for _ in range(600):
            try:
                ask("GET", "/v1/status")
                break
            except OSError:
                time.sleep(0.1)
        for n in range(100000):
            ask("PUT", f"/v1/inputs/items/batches/b{n}", json.dumps(dict(id="a", n=n)))
            if rolls_back:
                ask("PUT", f"/v1/rollbacks/r{n}?confirm=true&to={ask('GET', '/v1/status')['version']}")
            if n == 50:
                start = time.time()
                backup = subprocess.Popen(["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=25000",
                                           SCRIPT, "backup", store, store + "-copy"], stdout=subprocess.DEVNULL, start_new_session=True)
            if backup and (backup.poll() is not None or time.time() > start + LIMIT):
                return round(time.time() - start) if backup.poll() == 0 else None
            time.sleep(0.2)
    finally:
        if backup and backup.poll() is None:
            os.killpg(backup.pid, signal.SIGKILL)
        server.kill()
        server.wait()

control = seconds_for_a_backup("control", False) or broken("the control's backup did not end")
took = seconds_for_a_backup("store", True)
verdict(took is None, f"the backup took {control} s without rollbacks, and with them " + (f"{took} s" if took else f"had not succeeded after {LIMIT} s"))
