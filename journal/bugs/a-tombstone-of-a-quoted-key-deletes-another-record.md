# A tombstone of a quoted key deleted another record

**Found by** an independent trial of sources.

**How it showed.** The tombstone of the phrase `"new york"` deleted `new york`, and left its own record.

**Cause.** Any key that began with a quote was read as JSON.

**Fix.** Marks say whether the topic's records have keys of text or of JSON. If they show neither or both, such a tombstone stops the source until `keys` is given.

**Test.** `TopicHistoryTest.quotesAroundAKeyMeanWhatTheyDoInTheTopicsRecords` and `aKeyOfTextKeepsItsQuotesAndBraces`.

**Cost.** `KafkaSourceIT.valuesAreUpsertsAndTombstonesAreDeletes` had asserted the bug, and now asserts that the other record stays.
