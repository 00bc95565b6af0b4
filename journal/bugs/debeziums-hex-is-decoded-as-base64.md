# Hex was decoded as Base64

**Found by** an independent trial of sources.

**How it showed.** Under `binary.handling.mode=hex`, a hash of 32 bytes became 48 others.

**Cause.** Any string for a `byte[]` went to the parser, which reads Base64.

**Fix.** A column with the schema of text, or hex digits without a schema, is decoded only as the source's option of that name says.

**Test.** `MessageConverterTest.textFillsBytesOnlyInANamedEncoding`.

**Cost.** The mode `base64` needs the option too.
