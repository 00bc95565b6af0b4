# Flattened events kept deleted rows

**Found by** an independent trial of the connectors.

**How it showed.** A `TRUNCATE` and a second snapshot passed unnoticed. A delete that came as the text `null`, and any event with a schema, stopped the source, and the offered `skip` left the input wrong.

**Cause.** Flattened events were judged by the envelope's checks, but lack the evidence for them.

**Fix.** [They stop the source](../kafka-evidence.md#flattened-events-are-not-read), which names the transformation to remove.

**Test.** `MessageConverterTest.aFlattenedEventStopsEitherFormatAndIsNotOfferedToBeSkipped` and the tests after it, and `DebeziumIT.theFirstFlattenedEventStopsTheSourceUntilTheTransformationIsGone`.

**Cost.** A flattened topic needs another connector. Plain records with Debezium's marks need `flattened=false`.
