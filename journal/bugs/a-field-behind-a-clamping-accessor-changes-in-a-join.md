# A field behind a clamping accessor changed in a join

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** `cents()` returned `abs(cents)`, and `isRefund()` turned false after a join.

**Cause.** [The check of saved records](a-saved-record-comes-back-changed.md) compared only what accessors show.

**Fix.** `ExposedFields` finds the fields that have an accessor of the job's own and that other code reads directly. Those must come back the same too. To compare all fields would have refused sound records whose accessors strip a text or supply a default.

**Still open.** The generated `toString`, `equals` and `hashCode` read every field, and nothing shows whether a job calls them.

**Test.** `SharedRowsTest.aFieldThatIsReadPastItsAccessorMustComeBackToo`. The test after it is expected to fail.

**Cost.** Such a field is encoded twice more. The run stops even if the code that reads it would not mind the change.
