# Two dots after a link that led nowhere named another store

**Found by** a review of [the fix for links that lead somewhere](dot-dot-after-a-link-drops-a-file-of-a-batch.md).

**How it showed.** With `bin` a link to a volume that was not mounted, `submit bin/../store` was confirmed by `./store`.

**Cause.** `LocalPaths.absolute` took a link that it could not follow for a folder that is yet to be made.

**Fix.** It refuses such a path, as the system does.

**Test.** `JsonLinesTest.twoDotsAfterALinkThatLeadsNowhereNameNoOtherStore`.

**Cost.** None.
