# Without schemas, Debezium fills a `String` with Base64

**Found by** an independent trial of [the fix for the type `name`](debezium-turns-a-name-into-null.md).

**How it showed.** A composite column had `(1,x)`, and the input got `KDEseCk=`. With schemas, the source stops.

**Cause.** That fix requires `include.unknown.datatypes=true`. Debezium then sends a type that it does not know as bytes, where it had left the column out, which stopped the source. Without a schema, bytes look like any text. A `bytea` or a decimal in a `String` always did.

**Fix.** None. A text column with the value `KDEseCk=` gives the same event. Requiring schemas would refuse every sound topic that has none, and a guess by the look of a value would refuse real Base64 and still miss some. Undoing that fix would bring back a null that even schemas do not show.

**Test.** `without-schemas-debezium-fills-a-string-with-base64` in `qa/defects` is expected to fail.
