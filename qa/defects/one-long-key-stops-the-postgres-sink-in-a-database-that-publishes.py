#!/usr/bin/env python3
"""For a key of over 2,700 bytes the sink drops the table's primary key, and an optional key never has one. In a
database with a publication for all tables, which Debezium makes by default, PostgreSQL refuses to change a table
without a replica identity. The control is a database without a publication."""
import random
from common import broken, build, verdict
from outside_contracts_lib import Postgres, new_store, publish, sync

server = Postgres()
for job, key in (("Pages", "String"), ("Optionals", "Optional<String>")):
    build(
        job,
        """record Page(%s url, String title) {}
      public void define(Pipeline p) { p.output("pages", p.input(Input.of("pages", Page.class, "url")), "url"); }"""
        % key,
        f"{job}.jar",
    )
LONG = "https://a.example/?token=" + random.Random(1).randbytes(2000).hex()


def trial(name, job, key, publishes):
    url = server.create(name)
    if publishes:
        server.sql(name, "CREATE PUBLICATION dbz_publication FOR ALL TABLES")
    new_store(name, job, url, jar=f"{job}.jar")
    publish(name, [dict(url="a", title="first")])
    if failure := sync(name):
        broken(failure)
    publish(name, [dict(url="a", title="second"), dict(url=key, title="third")])
    failure = sync(name) and sync(name, "--reload")
    titles = server.sql(name, "SELECT title FROM pages ORDER BY 1")
    return (
        ""
        if titles == ["second", "third"]
        else f"{name}: also after a reload PostgreSQL has {titles}: {failure[-230:]}"
    )


if control := trial("control1", "Pages", LONG, False) or trial("control2", "Pages", "b", True):
    broken("the control gave", control)
found = [it for it in (trial("long_key", "Pages", LONG, True), trial("optional_key", "Optionals", "b", True)) if it]
verdict(found, "; ".join(found) or "both tables followed the store")
