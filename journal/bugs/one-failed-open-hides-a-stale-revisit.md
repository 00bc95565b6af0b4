# One failed open hid a stale revisit

**Found by** an independent trial of the latest repairs of ingestion.

**How it showed.** A rollback undid a pending WARC. The next run met one I/O error when it opened that batch's index, and published without its payload digests. A revisit of its page then passed, and the table kept the older page.
One such error at a `.taken` list returned a published file to the inbox.

**Cause.** [An earlier fix](an-undone-batch-that-cannot-be-opened-stops-every-run.md) took a failed open for damage, and several callers pass over damage at once.

**Fix.** That part is undone: a failed open is `UNAVAILABLE` again. One failed read had the same effect, so a read is now tried three times before it counts as damage.

**Test.** `LocalFilesTest`, the script of this name, and `one-failed-open-returns-a-published-file`.

**Cost.** An undone web archive, or a file of derived state, that can never be opened stops runs until it is deleted. A bad sector is read three times.
