# An unchanged large column became null

**Found by** an independent trial of the journal's leads. Base64 in a `String` was a known issue.

**How it showed.** An update of another column erased a `numeric` that came as a double or without a schema, a `bytea` in Base64, and an array in an unmarked flattened event.

**Cause.** Only the types that were known to lack a placeholder were doubted.

**Fix.** Every null of such an update is doubted, unless its type is known to be small or to have a placeholder. An unmarked flattened event equals a plain record, so its doubtful null stops the source if the topic's name and the key have Debezium's form. Otherwise [the bug is open](../kafka-evidence.md#flattened-events-are-not-read).

**Test.** `MessageConverterTest.aNullIsDoubtedInWhatLooksLikeAFlattenedEvent`, `aNullInPlaceOfUnchangedBase64IsNotTakenForAString`, `aNullTextOrDoubleIsTakenOnceTheConnectorsModesAreNamed` and `aNullThatMayMeanUnchangedIsNeitherTakenNorSkippedUnasked`.

**Cost.** Without the full identity, a null text needs two options that name the connector's modes. A plain topic of that form needs `flattened=false`.
