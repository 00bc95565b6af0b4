# An upgrade forgot the payloads of undone pending archives

**Found by** independent trials of ingestion and of the operator's tools.

**How it showed.** `416f7b0e` accepted a WARC, and a rollback undid it while it was pending. After the upgrade a revisit of its page passed, and the table kept the older page.

**Cause.** [A new flag](an-undone-batch-that-cannot-be-opened-stops-every-run.md) said that a part has payload digests. The parts of that build have them, and lack the flag.

**Fix.** The flag says the opposite, so a part that does not say is read.

**Test.** `CapturesTest.aPartOfAnEarlierFormatMayHaveSome`, and the script of this name.

**Cost.** An undone batch that an earlier build accepted stops runs while it cannot be opened, as it did in `416f7b0e`.
