# A null became its column's default

**Found by** an independent trial of the documented limits.

**How it showed.** With Kafka Connect's defaults, NULL was published as 7.

**Cause.** The converter sends the default, and nothing looked at the schema's.

**Fix.** A nullable column at its default stops the source, unless an earlier event had a null in such a column, or an option vouches for the converter.

**Test.** `TopicHistoryTest.aDefaultIsDoubtedUntilANullHasComeThrough`.

**Cost.** A sound converter needs the option too, since its events are the same.
