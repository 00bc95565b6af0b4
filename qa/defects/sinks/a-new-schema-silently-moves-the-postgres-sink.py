#!/usr/bin/env python3
"""Once the database gets a schema with the name of the sink's user, the sink silently goes on in that schema. The
tables that readers use, with their views and grants, keep their old rows for good, and `sink sync` succeeds.

Promises: a caught-up target equals the tables, and views and grants may be added.

Trigger: the manual's URL, without currentSchema, and `CREATE SCHEMA AUTHORIZATION user`, which PostgreSQL's
manual advises for each user. The default search path is "$user", public. The control's schema has another name.

Cause: Database.schema asks current_schema() in each session, and nothing remembers the answer. Without a
checkpoint there, the target counts as empty. About 40 s.
"""

from common import broken, build, verdict
from servers_lib import ITEMS
from sinks_lib import Postgres, new_store, publish, sync

postgres = Postgres()
build("Items", ITEMS)


def text_after(store, schema):
    new_store(store, "Items", postgres.create(store))
    publish(store, [{"id": 1, "text": "old"}])
    (stop := sync(store)) and broken(stop)
    postgres.sql(store, f"CREATE VIEW report AS SELECT text FROM items; CREATE SCHEMA {schema}")
    publish(store, [{"id": 1, "text": "new"}])
    (stop := sync(store)) and (broken(stop) if store == "control" else verdict(False, f"the sink says: {stop}"))
    return postgres.sql(store, "SELECT text FROM public.report")


(found := text_after("control", "other")) == ["new"] or broken("the control has", found)
found = text_after("store", "AUTHORIZATION test")
verdict(found != ["new"], f"after a successful sync, a view of the sink's table has {found}, and the store 'new'")
