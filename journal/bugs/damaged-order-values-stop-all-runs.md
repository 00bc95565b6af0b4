# Damaged order values stopped all runs

A damaged file of `order/<input>` failed each run that read it. A snapshot with `--reset-order` failed too, because its run read every old value in order to retract it. Only a backup helped.

| option | verdict |
| --- | --- |
| take the values from the records | A guess. Deletes and unchanged refetches leave no record, so a late line could bring back a deleted key, even where the record declares the field |
| drop the old values at every reset | It would also drop a web archive's validators, which a sound store keeps for unchanged pages |
| drop only the values, when the run of a reset finds them damaged | Our first try. It failed its test, since a task writes the values and the rows of the records into one file |
| **drop the values and the records then, and make a full run** | Chosen. The snapshot replaces both, and the error of any other run names the input to send again. The damage also turns markers off, so that the snapshot brings every body |

One thing does outlast a snapshot: a quarantine. Whether an earlier pending line ended it depends on the lost value. So the run still stops until the records are released, as it does for a damaged batch before a snapshot.

The code is `LostInput`, and the test `LostOrderTest`. Sound runs cost the same.
