#!/usr/bin/env python3
"""As one-failed-open-hides-a-stale-revisit, but reads of the undone batch's file fail (EIO) for 20 ms, as in a short outage of a disk. The three tries of a read follow each
other within microseconds, so the run takes the sound file for damaged, publishes without its payload digests, and exits 0. The control has no error. Needs gcc."""
from common import *
import base64, hashlib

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


open("fault.c", "w").write(r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static double first;
ssize_t read(int fd, void *into, size_t n) {
  char link[40], path[999] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 998) > 0 && strstr(path, ".seg") && strstr(getenv("FAILING"), path)) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    double now = t.tv_sec + t.tv_nsec / 1e9;
    if (!first) first = now;
    if (now - first < 0.02) { dprintf(2, "[EIO]"); errno = EIO; return -1; }
  }
  return syscall(SYS_read, fd, into, n);
}""")
if not shutil.which("gcc") or subprocess.run(["gcc", "-shared", "-fPIC", "-o", "fault.so", "fault.c"]).returncode:
    broken("cannot compile the fault")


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
        done = attempt("run", store, env={**os.environ, "LD_PRELOAD": f"{WORK}/fault.so", "FAILING": ":".join(files)})
        print("errors:", done.stderr.count("[EIO]") or broken("no read failed"), "exit:", done.returncode, done.stderr.replace("[EIO]", "").strip())
    df("run", store)
    if attempt("submit", store, warc(B, 3, refers_to=2)).returncode == 2:
        return False
    df("run", store)
    page = {row["url"]: row["html"] for row in rows(store, "t")}.get(URL, "no page")
    return page != B and page


stale_after(False) and broken("the control")
stale = stale_after(True)
verdict(stale, f"the revisit of {B} was accepted, and the table has {stale}" if stale else "the revisit was refused")
