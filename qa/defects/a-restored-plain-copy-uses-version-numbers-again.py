#!/usr/bin/env python3
"""A store is restored from a plain copy of its files, which cannot know that it is one. A follower that had seen version 3 gets the changes since another
version 3, with no error, and its copy is wrong for good. The control has no restore."""
from common import *

build("Notes", """record Note(String id) {}
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")), "id"); }""")


def publish(store, *ids):
    for id in ids:
        df("submit", store, write("a.jsonl", [dict(id=id)]), "--id", id)
    return json.loads(df("run", store, "--json"))["version"]


def is_misled(store):
    changes = attempt("changes", store, "notes", "--from", str(seen))
    followed = copy | {id for id in "abcde" if f'"id":"{id}"' in changes.stdout.replace(" ", "")}
    return changes.returncode == 0 and followed != {row["id"] for row in rows(store, "notes")}, sorted(followed)


df("init", "store", "--pipeline", "Notes", "--jar", "job.jar", "--partitions", "1")
publish("store", "a")
shutil.copytree("store", "backup")
publish("store", "b")
seen, copy = publish("store", "c"), set("abc")
shutil.copytree("backup", "restored")
publish("store", "d"), publish("store", "e")
publish("restored", "b", "c"), publish("restored", "d"), publish("restored", "e")
if is_misled("store")[0]:
    broken("the control")
misled, followed = is_misled("restored")
verdict(misled, f"the table has a to e; a follower that resumes from version {seen} has {followed}")
