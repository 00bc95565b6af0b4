#!/usr/bin/env python3
"""A `clean` is paused for 90 s just before it commits (Ctrl-Z, a frozen machine, a slow disk). 70 s into that, somebody pins version 1 for a minute.
The cleaner wakes, takes the pin for one of a fast clock, and cuts it short by the length of its own pause. The next clean-up deletes the pinned
version. All clocks are right. In the control the pin is made at the start of a pause of 20 s. Takes about three minutes."""
from common import *
import signal, time

LEASE = 60
if not shutil.which("strace"):
    broken("needs strace")
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def pinned_read(store, pause):
    store = os.path.abspath(store)
    df("init", store, "--pipeline", "Items", "--jar", JAR)
    for n in (1, 2):
        df("submit", store, write("a.jsonl", [dict(id="a", n=n)]))
        df("run", store)
    # strace holds the cleaner just before its first commit.
    trace = store + ".trace"
    cleaner = subprocess.Popen(["strace", "-f", "-qq", "-o", trace, "-e", "trace=link", "-e", f"inject=link:delay_enter={pause + 20}s:when=1",
                                SCRIPT, "clean", store, "--keep", "1"], stdout=subprocess.DEVNULL, start_new_session=True)
    try:
        for _ in range(1200):
            if os.path.exists(trace) and "link(" in open(trace).read():
                break
            time.sleep(0.1)
        else:
            broken("the cleaner was not paused")
        time.sleep(pause)
        pinned = time.time()
        said = df("pin", store, "--version", "1", "--for", f"{LEASE}s").strip()
        if cleaner.wait(120):
            broken("the paused cleaner failed")
    finally:
        if cleaner.poll() is None:
            os.killpg(cleaner.pid, signal.SIGKILL)
    df("clean", store, "--keep", "1")
    age = time.time() - pinned
    if age > LEASE - 5:
        broken("the machine is too slow")
    done = attempt("get", store, "items", "--version", "1")
    return done.returncode == 0, f"`pin` said {said!r}; after a clean-up {age:.0f} s later, `get` says {(done.stdout + done.stderr).strip()!r}"


kept, text = pinned_read("control", 0)
if not kept:
    broken("the control:", text)
kept, text = pinned_read("store", LEASE + 10)
verdict(not kept, text)
