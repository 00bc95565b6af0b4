# The answer to a `HEAD`, an `OPTIONS` or a `POST` emptied or deleted a page

**Found by** an independent trial of the clients and connectors.

**How it showed.** Such an answer, or a 200 that ended with its header, replaced a page by an empty one, and a `POST`'s 404 deleted it. A body whose first chunk had a garbled header became a page with its framing.

**Cause.** No request was read. Without a length, all that follows the header was the page. A chunked body that does not start with a chunk was taken for one that the crawler had joined.

**Fix.** A response is paired with the request before or after it, and only that of a `GET` counts; one without a request is taken for that. A response without a body or a length has failed, and so has a body that ends in a last chunk but does not start with one.

**Test.** `WarcTest.onlyTheAnswerToAGetSaysWhatAPageIs`, `onlyAResponseThatSaysSoEmptiesAPage` and `aBodyWhoseFirstChunkIsGarbledIsSkipped`. `WarcDigestTest` now gives its empty bodies a length; its checksums are the same.

**Cost.** A page that is really empty, and sent without a length, stays as it was. A request that is not next to its response took [another fix](a-post-that-is-apart-from-its-response-replaces-a-page.md).
