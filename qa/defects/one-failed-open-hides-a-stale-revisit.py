#!/usr/bin/env python3
"""A page comes in a WARC, and a rollback undoes it while it is pending. The next run meets one passing error (EIO) when it opens that batch's file. It takes the
file for damaged, publishes without its payload digests, and says nothing. The crawler's next revisit of the page passes for "unchanged", and the table keeps the
older page. The control has no error. Needs strace."""
from common import *
import base64, hashlib

shutil.which("strace") or broken("needs strace")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')
URL, A, B = "http://a.example/p", "<p>closed for repairs</p>", "<p>open</p>"
OTHER = {"url": "http://a.example/other", "html": "other"}


def warc(page, day, refers_to=None, name="crawl.warc", padding=0):
    def record(url, page):
        block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + ("" if refers_to else page)
        kind = f"revisit\r\nWARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest\r\nWARC-Refers-To-Date: 2027-01-0{refers_to}T00:00:00Z" if refers_to else "response"
        digest = base64.b32encode(hashlib.sha1(page.encode()).digest()).decode()
        return (f"WARC/1.1\r\nWARC-Type: {kind}\r\nWARC-Date: 2027-01-0{day}T00:00:00Z\r\nWARC-Target-URI: {url}\r\n"
                f"WARC-Payload-Digest: sha1:{digest}\r\nContent-Length: {len(block)}\r\n\r\n{block}\r\n\r\n")
    with open(name, "w", newline="") as out:
        out.write(record(URL, page) + "".join(record(f"{URL}{i}", os.urandom(20).hex()) for i in range(padding)))
    return name


def stale_after(has_error):
    store = f"{WORK}/store-{has_error}"
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    df("submit", store, warc(A, 1), write("other.jsonl", [OTHER]))
    df("run", store)
    before = set(glob.glob(f"{store}/uploads/*/*.seg"))
    df("submit", store, warc(B, 2, padding=3000))
    files = set(glob.glob(f"{store}/uploads/*/*.seg")) - before or broken("the batch has no file")
    df("rollback", store, "--to", "1", "--confirm")
    if has_error:
        fault = ["strace", "-f", "--seccomp-bpf", "-o", "trace", *(f"-P{file}" for file in files), "-e", "trace=open,openat", "-e", "inject=open,openat:error=EIO:when=1"]
        done = subprocess.run([*fault, SCRIPT, "run", store], capture_output=True, text=True)
        print("errors:", open("trace").read().count("INJECTED") or broken("no open failed"), "exit:", done.returncode, done.stderr.strip())
    df("run", store)
    if attempt("submit", store, warc(B, 3, refers_to=2)).returncode == 2:
        return False
    df("run", store)
    page = {row["url"]: row["html"] for row in rows(store, "t")}.get(URL, "no page")
    return page != B and page


stale_after(False) and broken("the control")
stale = stale_after(True)
verdict(stale, f"the revisit of {B} was accepted, and the table has {stale}" if stale else "the revisit was refused")
