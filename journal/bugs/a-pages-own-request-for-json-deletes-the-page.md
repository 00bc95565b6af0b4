# A page's own request for JSON deleted the page

**Found by** an independent trial of ordinary files.

**How it showed.** In a browser's archive, a script asked the page's URL for JSON, and the page was gone.

**Cause.** Only a request's method was read.

**Fix.** `WarcRequest` reads its headers too. An answer that is no page is skipped if the request explains it, and a piece of HTML counts as a failed fetch. A 404 still deletes unless the request ruled HTML out, since crawlers that use a script's library also prefer JSON.

**Test.** `MisreadWarcTest.anAnswerCountsAsFarAsItsRequestAskedForThePage`.

**Cost.** HTML that was fetched with `X-Requested-With: XMLHttpRequest` is listed under `lost`, and not indexed.
