# A response without a body emptied its page

**Found by** an independent trial of sending data, as a lead.

**How it showed.** A 200 that ended with its header, or the answer to a `HEAD`, replaced a page by an empty one. A body whose first chunk had a garbled header became a page with its framing.

**Cause.** Without a length, all that follows the header was the page, and no request was read. A chunked body that does not start with a chunk was taken for one that the crawler had joined.

**Fix.** These are failed fetches, and are skipped and counted. Only a response that says that it is empty, and that no `HEAD` beside it asked for, empties a page. A body that ends in a last chunk was not joined.

**Test.** `WarcTest.onlyAResponseThatSaysSoEmptiesAPage` and `aBodyWhoseFirstChunkIsGarbledIsSkipped`. `WarcDigestTest` now gives its empty bodies a length; its checksums are the same.

**Cost.** A page that is really empty, and sent without a length, stays as it was.
