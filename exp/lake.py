"""lake.py LAUNCHER LAKE ROUNDS: a new server for each load; its core-seconds, children included."""
import glob, json, os, shutil, socket, subprocess, sys, tempfile, time
df, lake, rounds = sys.argv[1], sys.argv[2], int(sys.argv[3])
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx8g"
def call(*a):
    r = subprocess.run([df, *a], capture_output=True, text=True)
    if r.returncode: raise SystemExit(f"{a[:2]}: {r.stderr[-300:]}")
    return r.stdout
def cpu(root):
    stats = {}
    for p in glob.glob("/proc/[0-9]*/stat"):
        try: f = open(p).read().rsplit(")", 1)[1].split()
        except (OSError, IndexError): continue
        stats[int(p.split("/")[2])] = int(f[1]), sum(map(int, f[11:15]))
    def of(pid): return stats[pid][1] + sum(of(c) for c in stats if stats[c][0] == pid)
    return of(root) / 100
def rest(pid):
    time.sleep(1); a = cpu(pid)
    while True:
        time.sleep(.3); b = cpu(pid)
        if b - a <= .025: return b
        a = b
def load(kind):
    w = tempfile.mkdtemp()
    open(w + "/j.sql", "w").write("CREATE TABLE t (id BIGINT PRIMARY KEY, city TEXT, customer BIGINT, amount BIGINT, note TEXT);\nCREATE MATERIALIZED VIEW sums AS SELECT city, SUM(amount) AS total FROM t GROUP BY city;")
    call("init", w + "/s", "--sql", w + "/j.sql")
    shutil.copytree(lake + "/t", w + "/t", ignore=shutil.ignore_patterns("_delta_log")); os.mkdir(w + "/t/_delta_log")
    def commit(v):
        for e in "json", "crc":
            n = f"/t/_delta_log/{v:020}.{e}"
            if os.path.exists(lake + n): shutil.copy(lake + n, w + "/x"); os.rename(w + "/x", w + n)
    with socket.socket() as s: s.bind(("127.0.0.1", 0)); port = s.getsockname()[1]
    url = f"http://127.0.0.1:{port}"
    server = subprocess.Popen([df, "serve", w + "/s", "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while socket.socket().connect_ex(("127.0.0.1", port)):
            assert server.poll() is None; time.sleep(.2)
        out = []
        for v in range(6 if kind == "source" else 1):
            before = rest(server.pid); commit(v)
            if kind == "submit": call("submit", url, *sorted(glob.glob(lake + "/copies/*.parquet")))
            else:
                if v == 0: call("source", "add", url, "t", "--from", "delta:" + w + "/t")
                call("source", "sync", url, "t")
            call("run", url)
            out.append(round(rest(server.pid) - before, 2))
            import urllib.request
            got = json.load(urllib.request.urlopen(url + "/v1/tables/sums/rows?limit=2000"))["rows"]
            assert {r["city"]: int(r["total"]) for r in got} == {r["city"]: r["total"] for r in map(json.loads, open(f"{lake}/sums{v}"))}, "wrong sums"
        print(kind, *out, "equal", flush=True)
    finally:
        server.terminate(); server.wait(); shutil.rmtree(w)
for _ in range(rounds):
    load("submit"); load("source")
