# A repeated put of the same bytes stops a source

**Found by** an independent trial of outside contracts.

**How it showed.** An SDK's repeated put stopped the source.

**Cause.** A new time counted as a change.

**Fix.** At an equal size the checksums are compared, and an equal one renews the mark. Under `repeats=take` it may be new data, so the source still asks.

**Test.** `FolderOrderTest.theSameBytesUnderTheSameNameAreNoChange`.

**Cost.** The leader reads such a file.
