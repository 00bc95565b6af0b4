# A WARC that was cut in a header, and then appended to, was accepted

**Found by** an independent trial of sending data, as a lead.

**How it showed.** The cut record was lost without a word, and the next was skipped or read with both headers.

**Cause.** The two headers read as one, which only a second `WARC-Type` gave away.

**Fix.** A value that ends in a record's first line, of a field that then comes again, has the archive refused.

**Test.** `WarcTest.aRecordThatIsCutInsideItsHeaderIsRefused`.

**Cost.** None.
