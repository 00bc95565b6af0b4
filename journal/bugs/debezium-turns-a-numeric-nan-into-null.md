# Debezium turned a numeric NaN into null

**Found by** an independent trial of the connectors.

**How it showed.** With every required setting in force, NaN and Infinity were published as null.

**Cause.** By default Debezium sends null for what it cannot convert, and the event has the bytes of a true null.

**Fix.** The option `settings` is the connector's JSON, and `RequiredSettings` demands `event.converting.failure.handling.mode=fail` in it. The connector then stops. An infinite date or timestamp, which was published as a far year, stops the source.

**Test.** `RequiredSettingsTest`, and `MessageConverterTest.anInfiniteDateOrTimeIsNoFiniteOne`.
