# After an order was added, an old line of the other kind won

**Found by** an independent trial of the documented limits.

**How it showed.** A delete with milliseconds removed a record that held a later time, and then all sound batches were refused.

**Cause.** The guard of kinds read only stamps, and such records have none.

**Fix.** The field's declared type settles the kind. For a text, the first 1,000 kept and 1,000 pending values do, until a stamp is saved.

**Test.** `OrderedInputTest.recordsFromBeforeTheOrderSetItsKind`.

**Cost.** Texts that already mix both kinds need a snapshot. A mix beyond the first 1,000 values goes unseen.
