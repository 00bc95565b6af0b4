# Requests and file names were taken for something else

**Found by** an independent trial of sending data.

**How it showed.** Of two files whose names differed only in bytes that are not UTF-8, one was dropped with exit 0. `?snapshot` without a value was a batch of changes, and a `PUT` with `Content-Range` a whole batch. `_p.jsonl.inprogress` was read.

**Cause.** Names were compared after a lossy decoding, an empty parameter counted as absent, the header was ignored, and `.jsonl` was looked for anywhere in a name.

**Fix.** The first three are refused, as is a flag with two values. A name that starts with `_` is data only if it ends in `.jsonl`, or in that and a compression.

**Test.** `InboxLeftoversTest.namesThatAreNotUtf8AreRefused` and `aFileThatWasPassedOverComesBack`, and `BatchesTest.aPieceOfAFileOrAnUnclearFlagIsNotTakenForABatchOfChanges`.

**Cost.** None.
