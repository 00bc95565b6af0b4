# Regular keys in a map made a table unreadable

**Found by** an independent trial of reading and access.

**How it showed.** With map keys such as `warehouse-012-034`, `get` failed on a sound table, and a follower got a part of a step.

**Cause.** A map's keys are JSON field names, and Jackson keeps those in a table that throws once many share a hash.

**Fix.** Every parser that meets data as names does without that table (`Json.anyNames`): the wire's, the store's, a deployment's and the launcher's.

**Test.** `JsonTest.keysThatCollideInAParsersTableOfNamesAreRead`.

**Cost.** Each name is a new string; not measured.
