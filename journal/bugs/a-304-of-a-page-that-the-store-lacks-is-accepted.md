# A 304 of a page that the store lacked was accepted in silence

**Found by** an independent trial of sending data.

**How it showed.** A 404 had the page's ETag. A later 304 matched it, and the page stayed missing.

**Cause.** Errors and redirects kept their ETag and date as validators.

**Fix.** Only a success keeps them. A repeat of a batch of 0.3.0 is read as it was then.

**Test.** `RevisitTest.a304WithTheTagOfAnErrorIsAMissingPage`.

**Cost.** None.
