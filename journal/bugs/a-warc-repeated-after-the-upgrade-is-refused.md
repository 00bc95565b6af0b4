# A WARC that is repeated after the upgrade is refused

**Found by** an independent trial of the fixes to web archives.

**How it showed.** The same file, sent again under its id after the upgrade, is "other content" if one of its pages is now decoded otherwise.

**Cause.** A batch's digest is of its records as they were read, and [the reading has changed](warc-page-is-decoded-unlike-a-browser.md).

**Fix.** **Open.** The refusal now says not to send such a file under a new id. To answer "duplicate" without comparing would acknowledge other content. What is left to try is to mark new receipts, and to keep the old reader for comparing with the others. We kept the new reading, since garbled pages were worse.

**Test.** The script of this name in `qa/defects` is expected to fail. It needs `OLD_C24BA823` to name a build of `c24ba823`.

**Cost.** None.
