# `linkgraph` had two links under one key

**Found by** an independent trial by a web-search engineer.

**How it showed.** A page linked to `/docs` and `/docs/`, and the first redirected to the second. The PostgreSQL sink stopped.

**Cause.** Links were resolved one by one, and never merged. The Python program of `LinkGraphIT` made the same mistake.

**Fix.** The page's first link to each end counts, as in `webindex`.

**Test.** `LinkGraphTest.ofTwoLinksThatEndAtOnePageTheFirstCounts`, and `LinkGraphIT`, whose crawl must now have such a pair.

**Cost.** One more reducer over all links.
