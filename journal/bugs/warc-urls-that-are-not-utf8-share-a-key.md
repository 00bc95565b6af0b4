# URLs that are not UTF-8 shared one key

**Found by** an independent trial of sending data.

**How it showed.** Of three URLs in Latin-1, one page replaced another, and a 404 for the third deleted both.

**Cause.** jwarc replaces such bytes by U+FFFD.

**Fix.** A record whose URL has U+FFFD is a failed fetch: it is skipped and counted, and a snapshot needs `--confirm`.

**Test.** "a URL in Latin-1" among `WarcTest.badResponses`.

**Cost.** The rare URL that has a real U+FFFD, not percent-encoded, is skipped too, since the library does not give us the bytes. A batch with such a page has another content digest than before, so one that an earlier release accepted is refused as other content if it is repeated after the upgrade.
