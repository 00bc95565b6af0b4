# An earlier version's input lacked dropped fields

**Found by** an independent trial of the core.

**How it showed.** `export --input --version N` silently left out a field that a later job had dropped, though the store had its values.

**Cause.** Every version was read in the newest schema.

**Fix.** If the version's own job has a field that is gone, its input is read as that job declares it. That needs the job to be among those that the store remembers.

**Test.** `LiveFieldsTest.anEarlierVersionsInputHasTheFieldsThatWereDroppedSince`.
