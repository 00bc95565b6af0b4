# A field behind a clamping accessor changed in a join

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** `cents()` returned `abs(cents)`, and `isRefund()` turned false after a join.

**Cause.** [The check of saved records](a-saved-record-comes-back-changed.md) compared only what accessors show.

**Fix.** `ExposedFields` requires every field to come back the same. An accessor that strips a text or supplies a default is refused too, since the constructor can do that.

**What failed.** A scan of the bytecode chose only the fields that other code reads directly. But the generated `toString`, `equals` and `hashCode` read every field, and nothing shows whether a job calls them.

**Test.** `SharedRowsTest.aFieldThatIsReadPastItsAccessorMustComeBackToo`, and the test after it.

**Cost.** Such a field is encoded twice more. The run stops even if the code that reads it would not mind the change.
