#!/usr/bin/env python3
"""Under a stream of poison records, a version leaves out records whose quarantine comes later in the log than the input version that it names.
In the control only the first batch has a poison record."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=3"


def jar(path, sources, classpath=(), resources={}):
    """Compiles {"a/b/Name": source} into a jar."""
    folder, home = tempfile.mkdtemp(dir=WORK), os.path.dirname(SCRIPT)
    api = [it for lib in ("lib", "dist/target/deltaforge/lib") for it in glob.glob(f"{home}/{lib}/core/deltaforge-api-*.jar")]
    imports = "import dev.deltaforge.api.*; import dev.deltaforge.api.input.*; import java.util.*; import java.nio.file.*;"
    files = {f"src/{name}.java": f"package {os.path.dirname(name).replace('/', '.')}; {imports} {text}" for name, text in sources.items()}
    files.update({f"classes/{name}": text for name, text in resources.items()})
    for name, text in files.items():
        os.makedirs(os.path.dirname(f"{folder}/{name}"), exist_ok=True)
        with open(f"{folder}/{name}", "w") as out:
            out.write(text)
    for command in (["javac", "-g", "-cp", ":".join([*api, *classpath]), "-d", f"{folder}/classes", *(f"{folder}/src/{name}.java" for name in sources)],
                    ["jar", "cf", path, "-C", f"{folder}/classes", "."]):
        if subprocess.run(command).returncode:
            broken(command)
    return path


def said(done):
    return f"exit {done.returncode}: " + " ".join(done.stderr.split())[-500:]


import http.client, socket, time
JOB = jar("job.jar", {"com/acme/Pages": """public class Pages implements Job { record Page(String url, String html) {}
  public void define(Pipeline p) { p.output("pages", p.input(Input.of("crawl", Page.class, "url")).map(Page.class, page -> {
    if (page.html().equals("poison")) { java.util.concurrent.locks.LockSupport.parkNanos(100_000_000); throw new IllegalStateException(); } return page; }), "url"); } }"""})


def trial(store, goes_on):
    df("init", store, "--pipeline", "com.acme.Pages", "--jar", JOB, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(url=f"old{i}", html="fine") for i in range(200)]))
    df("run", store)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]

    def ask(method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request(method, path, body)
        answer = connection.getresponse()
        return json.loads(answer.read()) if answer.status == 200 else broken(path, answer.read())

    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "now", "--on-poison", "quarantine", "--keep", "1000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(600):
            try:
                ask("GET", "/v1/status")
                break
            except OSError:
                time.sleep(0.1)
        for n in range(50):
            ask("PUT", f"/v1/inputs/crawl/batches/b{n}", json.dumps(dict(url=f"new{n}", html="poison" if goes_on or n == 0 else "fine")))
            time.sleep(0.4)
        ask("POST", "/v1/runs")
        versions, batches = ask("GET", "/v1/versions?limit=1000"), ask("GET", "/v1/batches?limit=1000")
        wrong = []
        for version in versions["versions"]:
            named = [it for it in batches["batches"] if it["input_version"] <= version["input_version"]]
            quarantines = sum(it["id"].startswith("quarantine-") for it in named)
            expected = 199 + len(named) - 2 * quarantines  # Each other batch brings one new record, and a quarantine takes at most one.
            has = len(df("get", store, "pages", "--version", str(version["version"]), "--limit", "1000").splitlines()) if version["version"] and (goes_on or version in versions["versions"][:3]) else expected
            if has < expected:
                wrong.append(f"version {version['version']} has {has} rows, but its input version {version['input_version']} has {expected} live records")
                break
        return wrong
    finally:
        server.kill()
        server.wait()


if wrong := trial("control", False):
    broken("the control:", wrong)
wrong = trial("store", True)
verdict(bool(wrong), "; ".join(wrong) or "every version has the records of its input version")
