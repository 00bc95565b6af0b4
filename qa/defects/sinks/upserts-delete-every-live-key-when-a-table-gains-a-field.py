"""With `format=upsert`, "each key has one line". If the table gains a field, each key gets a delete and an upsert. A
follower that relies on one line, and sends its upserts and its deletes in two bulk calls, loses every row."""
import json

from common import broken, df, verdict, write
from sources_lib import copier


def publish(store: str, **values: str) -> None:
    df("submit", store, write("batch.jsonl", [{"id": k, "v": v} for k, v in values.items()]))
    df("run", store)


def trial(name: str, jar: str) -> tuple[int, list[str]]:
    df("init", name, "--pipeline", "Copy", "--jar", "job.jar", "--partitions", "4")
    publish(name, a="1", b="1", c="1")
    df("deploy", name, "--jar", jar)
    publish(name, a="2")
    head = str(json.loads(df("status", name, "--json"))["version"])
    lines = [json.loads(it) for it in df("changes", name, "out", "--from", "1", "--to", head, "--upserts").splitlines()]
    mirror = {"a", "b", "c"} | {it["row"]["id"] for it in lines if it["op"] == "upsert"}
    return len(lines), sorted(mirror - {it["key"]["id"] for it in lines if it["op"] == "delete"})


copier("String id, String v", jar="job.jar")
copier("String id, String v, Optional<String> brand", jar="wide.jar")
if (control := trial("control", "job.jar")) != (1, ["a", "b", "c"]):
    broken("the control gave", control)
count, keys = trial("store", "wide.jar")
verdict(keys != ["a", "b", "c"], f"3 keys that all stay have {count} lines, and the follower keeps {keys}")
