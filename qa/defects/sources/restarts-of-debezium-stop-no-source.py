#!/usr/bin/env python3
"""A sound source needs no operator, although it checks each old row. The table has many types, which a snapshot and the
stream decode by different code. Writers go on during the snapshot, whose slot is older than it. Kafka Connect is
killed twice, and so repeats events. At last an ALTER TABLE that keeps the type must stop the source.
About 3 minutes."""
import collections
import os
import random
import re
import threading
import time
from common import broken, until, verdict
from sources_lib import Debezium, copier, java, published, start, sync

COLUMNS = {
    "real": ("Optional<Float>", "1.1"),
    "float8": ("Optional<Double>", "1e-7"),
    "numeric": ("Optional<java.math.BigDecimal>", "100.500"),
    "numeric(9, 2)": ("Optional<java.math.BigDecimal>", "-1.5"),
    "money": ("Optional<java.math.BigDecimal>", "12.3"),
    "char(5)": ("Optional<String>", "'é'"),
    "text": ("Optional<String>", "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 150) g)"),
    "bool": ("Optional<Boolean>", "true"),
    "date": ("Optional<java.time.LocalDate>", "'1500-01-31'"),
    "timestamp": ("Optional<java.time.Instant>", "'1500-01-31 09:30:00.12'"),
    "timestamp(0)": ("Optional<java.time.Instant>", "'2027-01-31 09:30:00'"),
    "timestamptz": ("Optional<java.time.Instant>", "'2027-01-31 09:30:00.1+05:30'"),
    "timestamptz(0)": ("Optional<java.time.Instant>", "'1500-01-31 09:30:00+01'"),
    "time": ("Optional<Long>", "'24:00:00'"),
    "timetz": ("Optional<String>", "'09:30:00.10+02'"),
    "interval": ("Optional<String>", "'1 year 2 mons -3 days 04:05:06.789'"),
    "uuid": ("Optional<java.util.UUID>", "md5('')::uuid"),
    "json": ("Optional<String>", """'{"b":  1, "a": [1.0]}'"""),
    "jsonb": ("Optional<String>", """'{"b":  1, "a": [1.0]}'"""),
    "xml": ("Optional<String>", "'<a> b</a>'"),
    "bytea": ("Optional<byte[]>", "'\\x00ff'"),
    "bit(12)": ("Optional<byte[]>", "'000000000101'"),
    "varbit": ("Optional<byte[]>", "'0010'"),
    "inet": ("Optional<String>", "'127.0.0.1'"),
    "int4range": ("Optional<String>", "'[1,5]'"),
    "tstzrange": ("Optional<String>", "'[2027-01-01 00:00+02,)'"),
    "mood": ("Optional<String>", "'good'"),
    "hstore": ("Optional<String>", "'zz=>1, a=>2, bbb=>NULL'"),
    "text[]": ("Optional<List<String>>", """'{"a b","c\\"d"}'"""),
    "real[]": ("Optional<List<Float>>", "'{1.1}'"),
    "numeric[]": ("Optional<List<java.math.BigDecimal>>", "'{1.50}'"),
    "timestamptz[]": ("Optional<List<java.time.Instant>>", "'{2027-01-31 09:30:00+01}'"),
    "date[]": ("Optional<List<java.time.LocalDate>>", "'{2027-01-31}'"),
    "mood[]": ("Optional<List<String>>", "'{good}'"),
}
VALUES = ", ".join(value for _, value in COLUMNS.values())
database = Debezium()
job = copier("long id, long n, " + ", ".join(f"{field} c{i}" for i, (field, _) in enumerate(COLUMNS.values())))
database.sql(f"""CREATE EXTENSION hstore; CREATE TYPE mood AS ENUM ('good');
    CREATE TABLE shop (id bigint PRIMARY KEY, n bigint NOT NULL,
      {", ".join(f"c{i} {kind}" for i, kind in enumerate(COLUMNS))});
    ALTER TABLE shop REPLICA IDENTITY FULL; INSERT INTO shop SELECT i, 100, {VALUES} FROM generate_series(0, 59) i;
    CREATE PUBLICATION shop FOR TABLE shop; SELECT pg_create_logical_replication_slot('shop', 'pgoutput');""")
database.kafka.create("shop.public.shop", 3)
is_done = threading.Event()


def write(seed):
    """Rows from 40 on stay as the snapshot has them. The two writers may deadlock, which undoes a transaction."""
    chance = random.Random(seed)
    while not is_done.wait(0.2):
        a, b, c, d, e = (chance.randrange(40) for _ in range(5))
        database.psql(f"""BEGIN; UPDATE shop SET n = n + 1 WHERE id = {a}; SELECT pg_sleep(0.05);
            INSERT INTO shop VALUES ({b}, 0, {VALUES}) ON CONFLICT (id) DO UPDATE SET n = shop.n + 1;
            DELETE FROM shop WHERE id = {c};
            UPDATE shop SET id = {d} WHERE id = {e} AND {d} NOT IN (SELECT id FROM shop); COMMIT;""")


def change_a_row(mark):
    database.sql(f"UPDATE shop SET c5 = '{mark}' WHERE id = 59")
    database.wait_for("shop", f'"{mark}"', 200)


def catch_up():
    (stop := sync("shop")) and verdict(True, f"a sound source has stopped: {stop}")


writers = [threading.Thread(target=write, args=(seed,), daemon=True) for seed in (1, 2)]
for writer in writers:
    writer.start()
database.connect({"shop": ["interval.handling.mode=string"]})
database.wait_for("shop", '"op":"u"', 200)
database.follow("shop", "shop", job, "--option", "time.zone=UTC", "--option", "nulls=take")
until(lambda: os.path.exists("offsets"), 120) or broken("Kafka Connect saves no offsets")
for restart in range(2):
    time.sleep(3)
    catch_up()
    database.worker.kill(), database.worker.wait()
    database.worker = start(
        java("org.apache.kafka.connect.cli.ConnectStandalone", "worker.properties", "shop.properties"), "connect.log"
    )
    change_a_row(f"back{restart}")
is_done.set()
for writer in writers:
    writer.join()
database.sql("UPDATE shop SET n = n + 100; ALTER TABLE shop ADD fresh int DEFAULT 1")
change_a_row("added")
time.sleep(2)
catch_up()
right = {int(key): int(n) for key, n in (it.split("|") for it in database.sql("SELECT id, n FROM shop"))}
published("shop") == right or verdict(True, "the store differs from the table")
updates = collections.Counter(re.findall(rb'"lsn":(\d+)[^}]*},"transaction":null,"op":"u"', database.log("shop")))
repeated = sum(count > 1 for count in updates.values())
repeated or broken("Debezium has repeated no event of", len(updates))

database.sql("ALTER TABLE shop ALTER n TYPE bigint USING n / 100")
change_a_row("euros")
stop = sync("shop")
verdict("old row" not in str(stop), f"{repeated} of {len(updates)} updates were repeated. After the ALTER: {stop}")
