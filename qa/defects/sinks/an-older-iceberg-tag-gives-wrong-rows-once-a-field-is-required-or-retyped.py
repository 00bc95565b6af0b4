#!/usr/bin/env python3
"""After a deployment makes an optional field required, or changes a field's type, filters on an older tag of the
Iceberg table silently give wrong rows.

Promises: each version is a snapshot with a tag, readable by pyiceberg, and your own tag keeps it. The same
symptom was fixed for a new and for a widened field (journal/bugs/an-older-iceberg-tag-matches-no-filter-...).

Trigger: Optional<String> note becomes a String, and long cents a double. On v1, `note is null` then finds
nothing, `note is not null` finds the null, and `cents > 5` finds nothing. The control's deployment only adds a
field.

Cause: readers bind a filter to the newest schema. Schemas.field keeps the id of an optional column and makes it
required, which Iceberg's evolution forbids, so a test for null is folded away. A retyped column gets a new id
under the old name, which the old files lack. About 60 s.
"""

from common import WORK, broken, build, df, verdict
from sinks_lib import new_store, publish, pyiceberg, sync

JOB = """record Item(long id, Optional<String> note, long cents) {} record Out(long id, %s) {}
  public void define(Pipeline p) {
    Rows<Item> items = p.input(Input.of("items", Item.class, "id"));
    p.output("items", items.map(Out.class, it -> new Out(it.id(), %s)), "id");
  }"""
build("First", JOB % ("Optional<String> note, long cents", "it.note(), it.cents()"))
build("Wider", JOB % ("Optional<String> note, long cents, long more", "it.note(), it.cents(), 1"), "Wider.jar")
build("Sure", JOB % ("String note, long cents", 'it.note().orElse(""), it.cents()'), "Sure.jar")
build("Other", JOB % ("String note, double cents", 'it.note().orElse(""), it.cents()'), "Other.jar")
WANTED = {"note is null": [2], "note is not null": [1], "cents > 5": [2]}


def wrong_after(store, job):
    new_store(store, "First", f"iceberg:{WORK}/{store}-lake")
    publish(store, [{"id": 1, "note": "a", "cents": 5}, {"id": 2, "cents": 6}])
    (stop := sync(store)) and broken(stop)
    df("deploy", store, "--pipeline", job, "--jar", f"{job}.jar")
    df("run", store)
    (stop := sync(store)) and (broken(stop) if store == "control" else verdict(False, f"the sink says: {stop}"))
    found = pyiceberg(f"""
table = StaticTable.from_metadata("{WORK}/{store}-lake/deltaforge/items")
filters = {list(WANTED)} if "v1" in table.refs() else []
print(json.dumps({{it: sorted(table.scan(row_filter=it).use_ref("v1").to_arrow()["id"].to_pylist())
                  for it in filters}}))""")
    found or job == "Other" or broken(store, "has lost its tag")
    return {it: f"{ids} in place of {WANTED[it]}" for it, ids in found.items() if ids != WANTED[it]}


(found := wrong_after("control", "Wider")) and broken("the control gives", found)
found = wrong_after("sure", "Sure") or wrong_after("store", "Other")
verdict(found, f"filters on the tag v1 give {found or 'its rows, or the tag is gone'}")
