# Upserts delete every key for a new field

**Found by** an independent trial of a new user's work.

**How it showed.** After a deployment, 276 keys had 552 lines. A follower that applied deletes last lost every row.

**Cause.** Any change of the layout deleted all old keys.

**Fix.** `LayoutBridge` looks up each old key in the new table, converting it if its JSON stays the same, and leaves out rows whose wanted fields are unchanged.

**Test.** `UpsertsTest.aNewFieldDeletesOnlyTheKeysThatWent` and the two after it.

**Cost.** Such a step reads the tables twice.
