# An input's order is as fixed as its key

**Problem.** Three allowed deployments gave other rows than a rerun on the same lines.

- A changed `orderedBy` dropped all order values and remembered deletes. A late line then replaced a newer record, or brought back a deleted one.
- A `float` that became a `double` kept its rounding, so two equal lines gave 0.1 and 0.10000000149.
- A dropped field that came back had values only in records that had not been sent since.

| option | verdict |
| --- | --- |
| take new order values from the kept records | [We did](order-events.md). Deletes have no record, and most records do not declare the field |
| widen through the float's shortest decimal | A guess: 1234567.89 is gone once it is a float |
| remove the widening from the schemas' rules | A store that was widened earlier would refuse its own job |
| **refuse each at `deploy`, and name the migration** | Chosen |

Only a new change is refused: the job is compared with the schema for new batches, and with the live job's order. A dropped field may return until a batch follows the cutover, so a deployment can still be undone.

Lapses of order are gone. They dropped the values when an order left and returned with no batch in between. Such values are still right, so the notes that released stores hold are ignored.
A run still follows the order that each pending batch names, since those stores may have both.
