#!/usr/bin/env python3
"""A job writes LocalDate.MAX for "no end". PostgreSQL's dates end earlier, so that one row stops all tables, and the
error names neither table nor key. The control writes 9999-12-31. It is right to send the row, or to refuse it by its
table and key."""
from common import broken, build, verdict
from outside_contracts_lib import Postgres, new_store, publish, sync

server = Postgres()


def trial(name, no_end):
    build(
        "Leases",
        """record Lease(String id, Optional<java.time.LocalDate> end) {} record Span(String id, java.time.LocalDate until) {}
      public void define(Pipeline p) {
        p.output("spans", p.input(Input.of("leases", Lease.class, "id")).map(Span.class, l -> new Span(l.id(), l.end().orElse(java.time.LocalDate.%s))), "id");
      }"""  # noqa: E501
        % no_end,
        f"{name}.jar",
    )
    new_store(name, "Leases", server.create(name), jar=f"{name}.jar")
    publish(name, [dict(id="short-let", end="2027-01-31"), dict(id="freehold")])
    return sync(name) or server.sql(name, "SELECT id FROM spans WHERE until > '3000-01-01'")


if (control := trial("control", "of(9999, 12, 31)")) != ["freehold"]:
    broken("the control gave", control)
found = trial("endless", "MAX")
verdict(found != ["freehold"] and not ("spans" in found and "freehold" in found), str(found)[-230:])
