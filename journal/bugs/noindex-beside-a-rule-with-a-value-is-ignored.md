# `noindex` beside a rule with a value was ignored

**Found by** an independent trial by a web-search engineer.

**How it showed.** A page with `noindex max-image-preview:large` was indexed. So were those with `noindex; nofollow` and `*: noindex`.

**Cause.** The list was split only at commas, and a part with a colon was dropped whole.

**Fix.** Rules with values are taken out, and the other words are read one by one.

**Test.** `LinkGraphTest.eachRuleForRobotsIsReadByItself`.

**Cost.** None.
