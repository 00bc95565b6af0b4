# Real deletes in OpenSearch

## The problem

A late write must not bring a deleted key back. External versions stop it only while a tombstone stays, and a trial found those tombstones with a `GET` by id.

## What was decided

A row is written only with `if_seq_no`, which fails on a document that has changed or gone. A writer takes three steps for each bulk:

1. It creates a tombstone for each key that has no document, and reads the sequence numbers of the others.
2. It checks that its step is still under way, by updating a *permit* that the next step deletes first.
3. It writes or deletes over those sequence numbers, and starts again for those that conflict.

Only the first request has no condition. A late copy of it leaves a tombstone, which the table's next commit deletes. So a `GET` sees one only during a step, or after such a copy.
The first step after an upgrade removes the alias through which 0.3.0 wrote, since its external versions would win.

These options were reasoned about, and not built:

| option | why not |
| --- | --- |
| A write alias for each step, with real deletes | A node that has resolved the alias and then stalls for longer than `gc_deletes` brings the key back. |
| A very long `gc_deletes` | Those versions are in the heap, and go with a restart. |
| Read the checkpoint instead of updating a permit | A node that is cut off answers from its stale copy. For the same reason, no read decides that a key is absent. |

## Measured

`sink sync` of 100,000 small rows into one OpenSearch with one core, twice each on a busy machine. A load took 11.6 and 8.0 s with 0.3.0, and 11.6 and 11.3 s now. A change of all rows took 7.6 and 7.0 s, and now 12.0 and 10.4 s.
