"""What the scripts on Kafka's values share: messages as Kafka Connect writes them, and a store that reads them."""
import itertools
import json
from common import broken
from sources_lib import follow, published, sync

SETTINGS = {
    "skipped.operations": "none",
    "event.converting.failure.handling.mode": "fail",
    "value.converter": "org.apache.kafka.connect.json.JsonConverter",
    "value.converter.replace.null.with.default": "false",
}
DEBEZIUM = "format=debezium", f"settings={json.dumps(SETTINGS)}"
NUMBERS = itertools.count()


def struct(n=None):
    """The schema of a column `id`, and of `n` if it has a type. A logical name may follow the type."""
    columns = {"id": "int64", "n": n} if n else {"id": "int64"}
    fields = [{"field": name, **dict(zip(("type", "name"), kind.split()))} for name, kind in columns.items()]
    return {"type": "struct", "fields": fields}


def wrapped(schema, payload):
    return json.dumps({"schema": schema, "payload": payload})


def event(key, kind, n):
    """The key and the value of Debezium's event for an insert."""
    schema = {"type": "struct", "fields": [dict(struct(kind), field=name) for name in ("before", "after")]}
    payload = {"before": None, "after": {"id": key, "n": n}, "source": {"connector": "postgresql"}, "op": "c"}
    return wrapped(struct(), {"id": key}), wrapped(schema, payload)


def consume(kafka, job, messages, *options):
    """Has a new store read a new topic. Returns the table, or the message with which the source stopped."""
    name = f"topic{next(NUMBERS)}"
    follow(name, job, kafka.create(name), *(word for it in options for word in ("--option", it)))
    kafka.raw(name, messages)
    stop = sync(name)
    stop is None or "offset" in stop or broken(stop)
    return stop or published(name)
