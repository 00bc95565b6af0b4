#!/usr/bin/env python3
"""In `changes`, 1.5 and 1.50 are one key, and a key with several rows is an error under `format=upsert`. But the
upserts tell keys apart by their bytes. So two rows under one key pass, and when one goes, the key is deleted
although the other stays. The control writes both prices as 1.50, and gets the error."""
from common import broken, verdict
from reading_and_clients_lib import Server, init, python_client
from decimal import Decimal

module = python_client()


def follow(store, price):
    """Returns the follower's copy, or the refusal's code, and the table."""
    init(
        store,
        """record Item(long id, java.math.BigDecimal price) {} record Priced(java.math.BigDecimal price, long id) {}
      public void define(Pipeline p) { p.output("by_price", p.input(Input.of("items", Item.class, "id"))
        .map(Priced.class, it -> new Priced(it.price(), it.id())), "price"); }""",
        "Prices",
    )
    client, copy = module.Client(Server(store, "--every", "off").started().url), {}
    steps = client.follow("by_price", upserts=True)
    for batch in ([dict(id=1, price=Decimal(price)), dict(id=2, price=Decimal("1.50"))], [dict(id=2, deleted=True)]):
        client.submit(batch)
        client.run()
        try:
            for change in next(steps).changes["by_price"]:
                if change["op"] == "upsert":
                    copy[change["row"]["price"]] = change["row"]
                else:
                    copy.pop(change["key"]["price"], None)
        except module.DeltaForgeError as refusal:
            return refusal.code, None
    return list(copy.values()), client.get("by_price", Decimal("1.50")).rows


if follow("control", "1.50")[0] != "BAD_USAGE":
    broken("the control")
copy, table = follow("store", "1.5")
verdict(copy not in ("BAD_USAGE", table), f"under the key 1.50 the follower has {copy}, and the table {table}")
