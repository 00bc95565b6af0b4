# A cut WARC record with only a payload digest swallowed the next

**Found by** an independent trial of the fix for [cut records](cut-warc-record-swallows-the-next.md).

**How it showed.** Such a record still swallowed the next. And a sound one was refused if its page had the text `WARC/1.` and its digest was MD5 in base32.

**Cause.** Only the block digest was checked, and its spelling was guessed from its length.

**Fix.** A response that is read whole is checked by its payload digest too. The digest that we compute is compared in every spelling.

**Test.** `WarcTest.aCutRecordThatSwallowsTheNextIsRefused`.

**Cost.** A page with a payload digest is searched once.
