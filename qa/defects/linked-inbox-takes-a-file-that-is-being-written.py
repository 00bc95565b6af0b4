#!/usr/bin/env python3
"""If STORE/inbox is a symbolic link (to the producers' disk), or the named folder in it is, the path is not seen as the inbox. Nothing looks for a writer, so a file
that this very user holds open is accepted with half its lines, and the id is spent. The control is a plain inbox."""
from common import *
import re, signal, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String id, Optional<String> v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def new(store):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    return store


def published(target):
    df("run", target)
    return {row["id"]: row["v"] for row in rows(target, "t")}


def accepted(store, link):
    new(store)
    if link:
        os.makedirs(f"{store}-disk")
        os.makedirs(f"{store}/inbox", exist_ok=True)
        if link == "inbox":
            os.rmdir(f"{store}/inbox")
        os.symlink(f"{WORK}/{store}-disk", f"{store}/{link}")
    os.makedirs(f"{store}/inbox/day", exist_ok=True)
    with open(f"{store}/inbox/day/a.jsonl", "w") as producer:
        print(json.dumps(dict(id="first")), file=producer, flush=True)
        done = attempt("submit", store, f"{store}/inbox/day", "--id", "day")
        print(json.dumps(dict(id="second")), file=producer)
    return done.returncode == 0


if accepted("control", None):
    broken("the control failed")
wrong = [link for n, link in enumerate(("inbox", "inbox/day")) if accepted(f"store{n}", link)]
verdict(bool(wrong), f"half of an open file was accepted where these are links: {wrong}")
