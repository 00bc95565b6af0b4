# A delete under another key converter deleted nothing

**Found by** an independent trial of sources.

**How it showed.** Deletes named `Struct{id=1}` or `AQ==`, and the rows stayed.

**Cause.** An event's key was read, but never compared with its row.

**Fix.** The two must agree after conversion.

**Test.** `TopicHistoryTest.anEventMustHaveItsRowsKey`.

**Cost.** Each event's key is converted twice.
