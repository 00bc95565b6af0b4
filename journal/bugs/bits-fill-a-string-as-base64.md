# Bits filled a String as Base64

**Found by** an independent trial of the connectors.

**How it showed.** `10100000` was published as `oA==`.

**Cause.** Only bytes without a logical name were refused, and any other type that we do not know was copied.

**Fix.** Bytes and numbers with a name fill a field only if `ConnectType` converts them. So a time of day no longer fills a `String` as a count either.

**Test.** `MessageConverterTest.aTypeThatIsNotConvertedFillsNoStringAtAnyDepth`.
