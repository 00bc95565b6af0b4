# A cut WARC record swallowed the next

**Found by** an independent trial of sending data, and shown by one of the clients and connectors.

**How it showed.** A crawler died inside a record and appended to the file. Where the record's length ended at a later record's end, its page got the others as text, and those were lost.

**Cause.** Only `Content-Length` was looked at.

**Fix.** `BlockCheck` refuses the file if a block holds the first line of a record and fails its `WARC-Block-Digest`. A record without a digest, or a revisit record, cannot be told from a page that quotes an archive.

**Test.** `WarcTest.aCutRecordThatSwallowsTheNextIsRefused`. It replaces the trial's script, which cannot end once the file is refused, since it then reads a table that no run has made.

**Cost.** Each block with a digest is searched once, and those that are not read whole as a response are hashed too. Not measured.
