# The answer to a `POST` replaced a page, if its request was not next to it

**Found by** an independent trial of the clients and connectors.

**How it showed.** A record of metadata, or another request, lay between two records that named each other in `WARC-Concurrent-To`. The response was taken for a `GET`'s.

**Cause.** [The earlier fix](answer-to-a-head-request-empties-a-page.md) looked one record back and one ahead.

**Fix.** `DistantRequests` remembers the last few thousand requests that are no `GET`, and the reader looks ahead past metadata. A request that comes later still finds its response already taken for a page, so the batch is refused. A repeat is also hashed as the earlier fix read it.

**Test.** `WarcTest.aRequestNeedNotBeNextToTheResponseThatItNames`.

**Cost.** An archive with such a late request is refused. Records that are over 4,000 fetches apart, or in two files, are not paired. A repeated WARC is hashed once more.
