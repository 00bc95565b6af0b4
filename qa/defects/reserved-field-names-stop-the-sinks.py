#!/usr/bin/env python3
"""PostgreSQL keeps the column names xmin and xmax for itself, which a bounding box has. OpenSearch keeps _id, the
key of every MongoDB export. `sink add` accepts both, and no table ever arrives. The control has other names. It is
right to send the table, or to refuse it by name at `sink add`."""
from common import attempt, broken, build, df, verdict
from outside_contracts_lib import OpenSearch, Postgres, publish, sync

postgres, search = Postgres(), OpenSearch()


def trial(name, key, field, url, count):
    build(
        "Boxes",
        """record Box(@dev.deltaforge.api.codec.Named("%s") String id, double %s) {}
      public void define(Pipeline p) { p.output("%s", p.input(Input.of("boxes", Box.class, "%s")), "%s"); }"""
        % (key, field, name, key, key),
        f"{name}.jar",
    )
    df("init", name, "--pipeline", "Boxes", "--jar", f"{name}.jar", "--partitions", "1")
    publish(name, [{key: "a", field: 1.5}])
    added = attempt("sink", "add", name, "out", "--to", url)
    failure = added.stderr if added.returncode else sync(name)
    if failure:
        is_clear = f"'{name}'" in failure and not name.startswith("control")
        return "" if is_clear else f"{key} and {field}: {failure.rsplit('deltaforge: ', 1)[-1][:200]}"
    return "" if count(name) == 1 else f"{name} has no row"


def in_postgres(name, key, field):
    return trial(name, key, field, postgres.create(name), lambda it: len(postgres.sql(it, f"SELECT 1 FROM {it}")))


def in_opensearch(name, key, field):
    return trial(name, key, field, search.url, lambda it: len(search.search(it)))


if control := in_postgres("control1", "id", "west") or in_opensearch("control2", "id", "west"):
    broken("the control gave", control)
found = [it for it in (in_postgres("boxes", "id", "xmin"), in_opensearch("documents", "_id", "west")) if it]
verdict(found, "; ".join(found) or "each table was sent, or refused by its name")
