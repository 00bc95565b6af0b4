#!/usr/bin/env python3
"""A record fills the heap inside one call of the JDK (a stream that is collected).
The server then answers nothing for half a minute or much longer, and does not exit. The control has the same clients, and a record that throws."""
from common import *
import threading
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


build("Hoard", """record Note(String id, String text) {}
  static Note read(Note note) { if (note.text().equals("hoard")) return new Note("x", "" + java.util.stream.LongStream.range(1000, Long.MAX_VALUE).boxed().collect(java.util.stream.Collectors.toCollection(LinkedList::new)).size());
    if (note.text().equals("throw")) throw new IllegalStateException();
    return note;
  }
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")).map(Note.class, Hoard::read), "id"); }""")


def run_beside_readers(server):
    end = threading.Event()
    def read():
        for _ in range(20000):
            if not end.is_set():
                server.ask("GET", "/v1/tables/notes/rows?key=1", timeout=2)
    readers = [threading.Thread(target=read, daemon=True) for _ in range(32)]
    [reader.start() for reader in readers]
    server.ask("POST", "/v1/runs", timeout=30)
    end.set()
    [reader.join() for reader in readers]


def delay_the_watchdog(server):
    """As on an overloaded machine, the watchdog and the threads that it starts get a core late."""
    processes = [server.process.pid, *(int(pid) for path in glob.glob(f"/proc/{server.process.pid}/task/*/children") for pid in name_in(path).split())]
    threads = [int(path.split("/")[4]) for pid in processes for path in glob.glob(f"/proc/{pid}/task/*/comm") if name_in(path).startswith(("deltaforge-watc", "deltaforge-heap"))]
    for thread in threads or broken("no watchdog"):
        os.sched_setaffinity(thread, BUSY_CORE)
        os.setpriority(os.PRIO_PROCESS, thread, 19)


def name_in(path):
    try:
        return open(path).read()
    except OSError:
        return ""  # The thread has ended.


BUSY_CORE = {max(os.sched_getaffinity(0))}
rival = subprocess.Popen(["sh", "-c", "while :; do :; done"])
atexit.register(rival.kill)
os.sched_setaffinity(rival.pid, BUSY_CORE)


def harm_after(text, store, rounds):
    df("init", store, "--pipeline", "Hoard", "--jar", "job.jar", "--partitions", "2")
    server = Server(store, "--every", "off", java="-Xmx256m")
    server.must("PUT", "/v1/inputs/notes/batches/first", [dict(id=str(n), text="fine") for n in range(100)])
    server.must("POST", "/v1/runs")
    delay_the_watchdog(server)
    server.must("PUT", "/v1/inputs/notes/batches/bad", [dict(id="culprit", text=text)])
    last, end = [time.time()], threading.Event()
    def watch():
        while not end.wait(0.2):
            if server.ask("GET", "/healthz", timeout=2)[0] == 200:
                last.append(time.time())
    threading.Thread(target=watch, daemon=True).start()
    for n in range(rounds):
        run_beside_readers(server)
        times = [*last, time.time()]
        silence = max(b - a for a, b in zip(times, times[1:]))
        if silence > 20 or server.process.poll() is not None:
            break
    end.set()
    harmed = silence > 20 and server.process.poll() is None
    server.stop()
    return harmed and f"in run {n + 1}, no health check was answered for at least {silence:.0f} s, and the process lives"


if harm_after("throw", "control", 2):
    broken("the control")
harm = next(filter(None, (harm_after("hoard", f"store-{n}", 2) for n in range(6))), None)
verdict(bool(harm), harm or "the server stayed whole, or ended")
