#!/usr/bin/env python3
"""An input's check reads from a socket whose peer never answers, as a JDBC or HTTP call without a timeout does. The limit of 200 s does not end the submit.
In the control, which runs at the same time, the check sleeps. Takes up to five minutes."""
from common import *
from concurrent.futures import ThreadPoolExecutor
import socket
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx256m -XX:ActiveProcessorCount=2"
silent = socket.create_server(("127.0.0.1", 0))
batch = write("a.jsonl", [dict(id=1, text="")])


def ends(name, wait):
    job = build(name, """record Doc(long id, String text) {}
      static Optional<String> check(Doc d) { try { %s; return Optional.empty(); } catch (Exception e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id").checkingRecords(d -> check(d))), "id"); }""" % wait, name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job)
    try:
        return attempt("submit", name + "-store", batch, timeout=280).returncode != 0
    except subprocess.TimeoutExpired:
        return False


with ThreadPoolExecutor(2) as pool:
    control, case = pool.map(ends, ["Sleeps", "Reads"], ["Thread.sleep(10_000_000)", 'new java.net.Socket("127.0.0.1", %d).getInputStream().read()' % silent.getsockname()[1]])
if not control:
    broken("the control was not stopped")
verdict(not case, "the submit was refused" if case else "the submit still hangs after 280 s")
