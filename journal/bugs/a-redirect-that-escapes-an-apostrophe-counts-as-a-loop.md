# A redirect that escaped an apostrophe counted as one to itself

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** A site moved `/it's` to `/it%27s`. The old page stayed, and `linkgraph` had no alias. No release had this.

**Cause.** [The fix for odd redirects](an-odd-redirect-deletes-its-page.md) escaped apostrophes and brackets in both addresses, though crawlers request them bare.

**Fix.** A target that escapes one of them, where the fetched URL does not, is a move.

**Test.** `MisreadWarcTest.aRedirectToItselfIsKnownInAnySpelling`.

**Cost.** None.
