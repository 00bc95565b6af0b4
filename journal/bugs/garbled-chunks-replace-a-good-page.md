# Garbled chunks replaced a good page

**Found by** an independent trial of sending data.

**How it showed.** A chunked response with wrong lengths, bare line feeds or an odd trailer replaced the kept page by text with the framing in it, and nothing was counted. A `Content-Length` up to 4 bytes too small cut the page, and `999, 999` hid a cut.

**Cause.** jwarc's lenient reader passes everything through from its first error on.

**Fix.** `HttpBody` finds the body. It passes one through only if its first line is no chunk header, and any later error skips and counts the response. Bytes beyond the stated length are dropped only if they are line ends.

**Test.** `WarcTest.framingNeverReachesThePage`, and four more of its `badResponses`. `WarcDigestTest` had pinned the old reading of such responses, and of URLs that are not UTF-8. It no longer draws those, and its new checksums were recorded from `c24ba823`.

**Cost.** A batch with such a page has another content digest than before, so one that an earlier release accepted is refused as other content if it is repeated after the upgrade.
