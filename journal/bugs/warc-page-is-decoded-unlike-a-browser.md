# Some pages were decoded unlike a browser does

**Found by** a review of the known limits, and shown by an independent trial of them.

**How it showed.** Four Big5 letters became private-use characters, and Russian text that declared no encoding became "Ýòî…".

**Cause.** Java's table for Big5 differs from the standard's in 127 pairs of bytes. We had no detector.

**Fix.** A table corrects those pairs. juniversalchardet guesses the encoding of a page that names none, if it has at least 32 adjacent pairs of bytes beyond ASCII. A guess can still be wrong, and a dozen signs that are no letters still differ in other multi-byte encodings.

**Test.** `CharsetsTest.big5HasTheLettersThatJavaLacks` and `anUndeclaredPageInAnotherScriptIsRecognised`.

**Cost.** One more library, under the Mozilla Public License 1.1. Its time on such pages was not measured. A batch with such a page has another content digest than before, so one that an earlier release accepted is refused as other content if it is repeated after the upgrade.
