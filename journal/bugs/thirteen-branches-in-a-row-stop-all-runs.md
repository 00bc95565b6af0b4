# Thirteen branches in a row stopped all runs

**Found by** an independent trial of the core engine.

**How it showed.** A job that ran on 0.2.0 was refused for "over 4096 paths".

**Cause.** Any class but a record counted as mutable, and its rows were made again for each path.

**Fix.** An object is shared if its fields are final and immutable. A fork that is too wide to divide shares any other under a watch, and refuses only once a step changes it.

**Test.** `SharedRowsTest.anImmutableObjectIsSharedByAnyNumberOfBranches` and `soIsAMutableOneUntilAStepChangesIt`.

**Cost.** A mutable row still takes every path.
