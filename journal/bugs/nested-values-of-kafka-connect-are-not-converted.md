# Nested values of Kafka Connect were not converted

**Found by** an independent trial of the connectors.

**How it showed.** A price of 12.34 in a nested record was published as `BNI=`.

**Cause.** `ConnectType` copied structs and maps unread.

**Fix.** It descends into both.

**Test.** `MessageConverterTest.nestedValuesAreConverted`.
