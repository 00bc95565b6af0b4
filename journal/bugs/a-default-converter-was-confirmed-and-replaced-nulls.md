# A converter that replaced nulls could be confirmed

**Found by** an independent trial of the known limits.

**How it showed.** Under Kafka Connect's default, a null was published as its column's default.

**Cause.** `settings=confirmed` was only a word.

**Fix.** `RequiredSettings` checks the connector's JSON. It demands the connector's own `value.converter`, without which Kafka Connect ignores that converter's settings there.

**Test.** `RequiredSettingsTest`, and `kafka-connects-default-converter-turns-a-null-into-the-columns-default.py`.
