#!/usr/bin/env python3
"""A reader puts a unique index on a column that is unique in every version. Two rows then swap their values.
PostgreSQL checks an index row by row, so the sink's one MERGE fails, and so does a reload. The control has a plain
index."""
from common import broken, build, verdict
from outside_contracts_lib import Postgres, new_store, publish, sync

server = Postgres()
build(
    "Ranks",
    """record Player(String name, int place) {}
  public void define(Pipeline p) { p.output("players", p.input(Input.of("players", Player.class, "name")), "name"); }""",  # noqa: E501
)


def trial(name, kind):
    new_store(name, "Ranks", server.create(name))
    publish(name, [dict(name="Ada", place=1), dict(name="Bo", place=2)])
    if failure := sync(name):
        broken(failure)
    server.sql(name, f"CREATE {kind} INDEX ON players (place)")
    publish(name, [dict(name="Ada", place=2), dict(name="Bo", place=1)])
    return sync(name) and sync(name, "--reload"), server.sql(name, "SELECT name FROM players ORDER BY place")


if (control := trial("control", "")) != ("", ["Bo", "Ada"]):
    broken("the control gave", control)
failure, names = trial("strict", "UNIQUE")
verdict(
    names != ["Bo", "Ada"],
    f"the store ranks Bo before Ada, and PostgreSQL has {names} after a sync and a reload. {failure[-200:]}",
)
