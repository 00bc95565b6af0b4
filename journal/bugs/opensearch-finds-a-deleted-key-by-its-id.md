# OpenSearch found a deleted key by its id

**Found by** an independent trial of the documented limits.

**How it showed.** A `GET` of a deleted key gave 200 and a tombstone.

**Cause.** The tombstone's external version was all that stopped a late write from bringing the key back.

**Fix.** [Conditional writes](../opensearch-deletes.md) are the fence, and deletes are real.

**Test.** `OpenSearchSinkIT.neitherADeletedKeyNorAnEarlierTombstoneIsFoundByItsId`, and for the fence `aProcessThatFreezesOrDiesAtAnyMessageUndoesNothing`.

**Cost.** Three or four requests for each bulk instead of one, and two writes for each new key.
