# Without schemas, Debezium filled a `String` with Base64

**Found by** an independent trial of [the fix for the type `name`](debezium-turns-a-name-into-null.md).

**How it showed.** A composite column had `(1,x)`, and the input got `KDEseCk=`. While fixing that we got the same value with schemas, under `binary.handling.mode=base64`.

**Cause.** That fix requires `include.unknown.datatypes=true`, under which Debezium sends a type that it does not know as bytes. Without a schema, or with one that calls them a string, bytes look like any text. A `bytea` or a decimal without a schema always did.

**Fix.** The connector's settings must have schemas, and for PostgreSQL send bytes as bytes. An event without its schema stops the source, since a topic can be older than its connector's settings. The guesses for values without a schema are gone.

We had first given up, because a text column with the value `KDEseCk=` gives the same event. But the settings say whether events can be so ambiguous.

| option | why not |
| --- | --- |
| Stop only at a text that is valid Base64 | So is `test`. A source would run for weeks, and then stop at a sound row |
| Take events without schemas if no field is a `String` | A time's unit changes with its column's precision, which only the schema shows |
| Take encoded bytes under `column.propagate.source.type` | It needs our own list of the types that Debezium knows |

**Test.** `MessageConverterTest.anEventWithoutItsSchemaStopsTheSource`, `RequiredSettingsTest`, and `without-schemas-debezium-fills-a-string-with-base64` in `qa/defects`.

**Cost.** Topics without schemas, and PostgreSQL's with encoded bytes, need a change of their connector. A schema is often most of a message. Events that were encoded before that change still look like text.
