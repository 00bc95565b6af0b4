# A delete marker in another letter case was ignored without a word

**Found by** an independent trial of ordinary files.

**How it showed.** `webindex` kept a page that came with `"DELETED": true`.

**Cause.** A case-sensitive input skipped such a name like any other.

**Fix.** The line stays an upsert, as the definition of `webindex` says, and its batch gets a warning.

**Test.** `LetterCaseTest.aNameThatIsIgnoredForItsCaseIsReported`.

**Cost.** Ingest compares each name of such an input once more.
