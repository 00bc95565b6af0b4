#!/usr/bin/env python3
"""Against the guide, Debezium flattens its events, with or without its headers and its name for the topic. An update
leaves a large array alone, so its event has null for it. The topic has the bytes of plain records. So the source must
refuse it without a format, and stop at it as Debezium's. About 50 s."""
import glob
from common import WORK, attempt, broken, df, until, verdict
from kafka_values_lib import DEBEZIUM
from sources_lib import Debezium, copier, published, sync

FLAT = [
    "event.converting.failure.handling.mode=warn",  # Under `fail` the connector itself would stop.
    "key.converter.schemas.enable=false",
    "value.converter.schemas.enable=false",
    "transforms=flat,route",
    "transforms.flat.type=io.debezium.transforms.ExtractNewRecordState",
    "transforms.route.type=io.debezium.transforms.ByLogicalTableRouter",
    "transforms.route.key.enforce.uniqueness=false",
    "transforms.route.topic.regex=.+",
]
CASES = {"marked": ("marked", "true"), "named": ("a.b.named", "false"), "bare": ("bare", "false")}
database, job = Debezium(), copier("long id, Optional<List<Double>> n")


def await_note(topic, note):
    def has_it():
        return any(note in open(it, "rb").read() for it in glob.glob(f"{WORK}/kafka/data/{topic}-*/*.log"))

    until(has_it, 120) or broken(topic, "lacks", note, open("connect.log").read()[-2000:])


def loses_the_value(name):
    topic = CASES[name][0]
    await_note(topic, b"inserted")
    database.sql(f"UPDATE {name} SET note = 'updated'")
    await_note(topic, b"updated")
    df("init", name, *job, "--partitions", "2")
    add = ("source", "add", name, "src", "--from", f"kafka://127.0.0.1:9092/{topic}")
    if (undeclared := attempt(*add)).returncode:
        "Flattened events are neither" in undeclared.stderr or broken(name, undeclared.stderr)
        "ExtractNewRecordState" in attempt(*add, *database.options(name)).stderr or broken(name, "its JSON was taken")
        df(*add, *(word for it in DEBEZIUM for word in ("--option", it)))  # The JSON of another connector.
    if stop := sync(name):
        "ExtractNewRecordState" in stop or broken(name, stop)
        return False
    return published(name)[1] is None


for table in CASES:
    database.sql(
        f"CREATE TABLE {table} (id bigint PRIMARY KEY, note text, n float8[]);"
        f"INSERT INTO {table} SELECT 1, 'inserted', array_agg(random()) FROM generate_series(1, 768)"
    )
database.connect(
    {
        name: [*FLAT, f"transforms.route.topic.replacement={topic}", f"extended.headers.enabled={headers}"]
        for name, (topic, headers) in CASES.items()
    }
)
(loses_the_value("marked") or loses_the_value("named")) and broken("a control lost its value")
verdict(loses_the_value("bare"), "whether an unchanged array was published as null")
