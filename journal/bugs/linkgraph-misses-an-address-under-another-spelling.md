# `linkgraph` missed an address under another spelling

**Found by** an independent trial by a web-search engineer, and one of untried leads.

**How it showed.** A redirect to `/menü` ended at no page, since the crawler had fetched `/men%C3%BC`. An old 404 of `http://shop.test`, or a 401 of `http://admin@shop.test/`, hid the page at `http://shop.test/`.

**Cause.** Addresses had `webindex`'s normal form, which escapes nothing. Of an address's spellings, the least counted.

**Fix.** `Requested` spells every address as a crawler requests it. Among spellings, an error or a redirect to another spelling counts last, and otherwise the normal spelling first.

The latest fetch would be the better choice between two sound answers. But a job does not see a fetch's date, and with the date in its record every refetch would be a change. Crawlers request the normal spelling whenever they follow a link, so an odd one is nearly always a seed.

**Test.** `LinkGraphTest.linksAndRedirectsMeetTheAddressThatWasRequested` and `anotherSpellingHidesNoPage`; `LinkGraphIT` has accents.

**Cost.** None.
