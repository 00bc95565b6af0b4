#!/usr/bin/env python3
"""The store puts 45 bytes before the name of what it takes from the inbox, and up to 84 before what it returns, whatever the 255 that a name may have.
A sound file with a name of over 210 bytes (71 Chinese characters) can never be submitted, and "Check the disk" is all that is said. With over 171, a late or
hidden file never returns from uploads/. The control has short names."""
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


def trial(store, length):
    new(store)
    folder = f"{store}/inbox/{'n' * length}"
    write(f"{folder}/a.jsonl", [dict(id="a")])
    write(f"{folder}/_temporary/b.jsonl", [dict(id="b")])
    code = attempt("submit", store, folder).returncode
    if code == 0:
        published(store)
        attempt("clean", store)
    return code, bool(glob.glob(f"{store}/inbox/*/_temporary/b.jsonl"))


if trial("control", 100) != (0, True):
    broken("the control failed")
got = {length: trial(f"store{length}", length) for length in (200, 220)}
verdict(any(code == 1 or not back for code, back in got.values()), f"by the name's length, the exit code and whether the unaccepted file is in the inbox: {got}")
